//! Reading a crate's source files, and the paths that they name.

use std::path::Path;

use syn::{
    Expr, ItemMod, ItemUse, Macro, Token, UseTree,
    punctuated::Punctuated,
    visit::{self, Visit},
};

use crate::{files, read};

/// A file, as its module's path and its text.
pub(crate) type Source = (Vec<String>, String);

/// The files under `src`, without those of tests.
pub(crate) fn sources_in(src: &Path) -> Vec<Source> {
    let source = |file: &Path| {
        let path = file.strip_prefix(src).ok()?.with_extension("");
        let names = path.iter().map(|name| name.to_string_lossy().into_owned());
        let module = Vec::from_iter(names.filter(|name| name != "mod"));
        module.iter().all(|name| name != "tests").then(|| (module, read(file)))
    };
    files(src, "rs").iter().filter_map(|file| source(file)).collect()
}

/// A macro's arguments, if they are expressions.
pub(crate) fn arguments(call: &Macro) -> Punctuated<Expr, Token![,]> {
    call.parse_body_with(Punctuated::parse_terminated).unwrap_or_default()
}

/// The paths that a file names outside its tests, each as its segments.
#[derive(Default)]
pub(crate) struct Paths(Vec<Vec<String>>);

impl Paths {
    pub(crate) fn of(source: &str) -> Vec<Vec<String>> {
        let mut paths = Self::default();
        paths.visit_file(&syn::parse_file(source).expect("it compiles"));
        paths.0
    }

    fn add_tree(&mut self, mut path: Vec<String>, tree: &UseTree) {
        match tree {
            UseTree::Path(it) => {
                path.push(it.ident.to_string());
                self.add_tree(path, &it.tree);
            }
            UseTree::Name(syn::UseName { ident })
            | UseTree::Rename(syn::UseRename { ident, .. }) => {
                path.push(ident.to_string());
                self.0.push(path);
            }
            UseTree::Glob(_) => self.0.push(path),
            UseTree::Group(it) => it.items.iter().for_each(|it| self.add_tree(path.clone(), it)),
        }
    }
}

impl Visit<'_> for Paths {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add_tree(Vec::new(), &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.0.push(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        visit::visit_path(self, path);
    }

    fn visit_macro(&mut self, call: &Macro) {
        arguments(call).iter().for_each(|it| self.visit_expr(it));
    }

    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_item_mod(&mut self, module: &ItemMod) {
        if module.ident != "tests" {
            visit::visit_item_mod(self, module);
        }
    }
}
