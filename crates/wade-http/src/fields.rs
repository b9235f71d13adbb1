//! Reading an object that others wrote without making a tree of it, which can take 200 times its size.

use std::{collections::BTreeMap, fmt};

use serde::{
    Deserializer,
    de::{MapAccess, Visitor},
};
use serde_json::value::RawValue;

use crate::Result;

/// An object's fields, each still as text.
pub type Fields = BTreeMap<String, Box<RawValue>>;

/// Calls `visit` with each field of `json`, until it fails. What is not an object has no fields.
pub fn each_field<'j>(
    json: &'j str,
    visit: impl FnMut(&str, &'j RawValue) -> Result<()>,
) -> Result<()> {
    struct Fields<'o, F>(F, &'o mut Result<()>);

    impl<'j, F: FnMut(&str, &'j RawValue) -> Result<()>> Visitor<'j> for Fields<'_, F> {
        type Value = ();

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<M: MapAccess<'j>>(mut self, mut map: M) -> Result<(), M::Error> {
            while self.1.is_ok()
                && let Some((name, value)) = map.next_entry::<&RawValue, _>()?
            {
                // A name with half of a surrogate pair is no string, and is passed over alone.
                if let Ok(name) = serde_json::from_str::<String>(name.get()) {
                    *self.1 = self.0(&name, value);
                }
            }
            Ok(())
        }
    }

    let mut outcome = Ok(());
    serde_json::Deserializer::from_str(json).deserialize_map(Fields(visit, &mut outcome)).ok();
    outcome
}
