//! The parts of the server that an API's handlers can ask for.

/// Declares a struct of services, and lets a handler ask for any of them by its type. A handler
/// that uses several asks for a tuple of them, and one that uses none asks for `()`.
#[macro_export]
macro_rules! services {
    (
        $(#[$attribute:meta])*
        $visibility:vis struct $services:ident {
            $($field_visibility:vis $name:ident: $part:ty,)*
        }
    ) => {
        $(#[$attribute])*
        $visibility struct $services {
            $($field_visibility $name: $part,)*
        }

        $(impl ::axum::extract::FromRef<$services> for $part {
            fn from_ref(services: &$services) -> Self {
                services.$name.clone()
            }
        })*

        impl ::axum::extract::FromRef<$services> for () {
            fn from_ref(_: &$services) {}
        }

        $crate::services! {
            @tuples $services: (A, B) (A, B, C) (A, B, C, D) (A, B, C, D, E) (A, B, C, D, E, F)
        }
    };
    (@tuples $services:ident: $(($($part:ident),*))*) => {$(
        impl<$($part),*> ::axum::extract::FromRef<$services> for ($($part,)*)
        where
            $($part: ::axum::extract::FromRef<$services>,)*
        {
            fn from_ref(services: &$services) -> Self {
                ($($part::from_ref(services),)*)
            }
        }
    )*};
}
