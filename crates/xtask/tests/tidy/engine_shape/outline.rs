//! What a file defines outside its tests, and what its methods call.

use std::collections::BTreeSet;

use quote::ToTokens;
use syn::{
    Block, Expr, ExprMethodCall, ExprPath, FnArg, ImplItem, ItemEnum, ItemFn, ItemImpl, ItemMod,
    ItemStruct, Macro, Type,
    visit::{self, Visit},
};

use crate::sources::arguments;

#[derive(Default)]
pub(super) struct Outline {
    /// Each struct and enum, with the number of its fields.
    pub(super) types: Vec<(String, usize)>,
    /// A free function that takes an `Engine` counts as one of its methods.
    pub(super) methods: Vec<Method>,
    /// The types that something here dereferences to.
    pub(super) deref_targets: Vec<String>,
}

pub(super) struct Method {
    pub(super) owner: String,
    pub(super) name: String,
    pub(super) is_of_a_trait: bool,
    pub(super) calls: Calls,
}

#[derive(Default)]
pub(super) struct Calls {
    /// The methods that are called on `self` or `engine`, or named through `Self` or `Engine`.
    pub(super) own: BTreeSet<String>,
    /// The methods that are called on anything else.
    pub(super) others: BTreeSet<String>,
}

impl Outline {
    pub(super) fn of(source: &str) -> Self {
        let mut outline = Self::default();
        outline.visit_file(&syn::parse_file(source).expect("it compiles"));
        outline
    }

    fn add_method(&mut self, owner: String, name: String, is_of_a_trait: bool, body: &Block) {
        let mut calls = Calls::default();
        calls.visit_block(body);
        self.methods.push(Method { owner, name, is_of_a_trait, calls });
    }
}

impl Visit<'_> for Outline {
    fn visit_item_struct(&mut self, item: &ItemStruct) {
        self.types.push((item.ident.to_string(), item.fields.len()));
    }

    fn visit_item_enum(&mut self, item: &ItemEnum) {
        self.types.push((item.ident.to_string(), 0));
    }

    fn visit_item_impl(&mut self, block: &ItemImpl) {
        for item in &block.items {
            match item {
                ImplItem::Fn(it) => {
                    let (owner, name) = (name_of(&block.self_ty), it.sig.ident.to_string());
                    self.add_method(owner, name, block.trait_.is_some(), &it.block);
                }
                ImplItem::Type(it) if it.ident == "Target" => {
                    self.deref_targets.push(name_of(&it.ty));
                }
                _ => {}
            }
        }
    }

    fn visit_item_fn(&mut self, function: &ItemFn) {
        let is_engine = |it: &FnArg| matches!(it, FnArg::Typed(it) if name_of(&it.ty) == "Engine");
        let owner = if function.sig.inputs.iter().any(is_engine) { "Engine" } else { "" };
        self.add_method(owner.to_owned(), function.sig.ident.to_string(), false, &function.block);
    }

    fn visit_item_mod(&mut self, module: &ItemMod) {
        if module.ident != "tests" {
            visit::visit_item_mod(self, module);
        }
    }
}

impl Visit<'_> for Calls {
    fn visit_expr_method_call(&mut self, call: &ExprMethodCall) {
        let is_own = matches!(&*call.receiver, Expr::Path(it) if it.path.is_ident("self") || it.path.is_ident("engine"));
        if is_own { &mut self.own } else { &mut self.others }.insert(call.method.to_string());
        visit::visit_expr_method_call(self, call);
    }

    fn visit_expr_path(&mut self, it: &ExprPath) {
        if let [owner, method] = Vec::from_iter(&it.path.segments)[..]
            && (owner.ident == "Self" || owner.ident == "Engine")
        {
            self.own.insert(method.ident.to_string());
        }
    }

    fn visit_macro(&mut self, call: &Macro) {
        arguments(call).iter().for_each(|it| self.visit_expr(it));
    }
}

/// A type without its path, its arguments and any `&`.
fn name_of(it: &Type) -> String {
    match it {
        Type::Reference(it) => name_of(&it.elem),
        Type::Path(it) => it.path.segments.last().expect("no path is empty").ident.to_string(),
        _ => it.to_token_stream().to_string(),
    }
}
