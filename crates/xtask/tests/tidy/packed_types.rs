//! The types that are stored as packed records keep the layout with which they were released.
//!
//! A packed record has no field names and no length: it is its fields' bytes, in order. So a database
//! cannot be read once a field has been added, removed, moved or given another type, and
//! `#[serde(default)]` does not help. Only a new variant at the end of an enum is harmless. For anything
//! else, store a new record beside the old one.
//!
//! `packed_types.txt` has the layouts. A line may be edited for a mere change of name. At a release,
//! add the new ones:
//!
//! ```sh
//! PIN_PACKED_TYPES=1 cargo test -p xtask packed
//! ```

use std::{collections::BTreeSet, env, fs};

use quote::ToTokens;
use syn::{Attribute, Field, Fields, ItemEnum, ItemMod, ItemStruct, ItemType, visit::Visit};

use crate::{assert_none, files, read, root, short};

const CRATES: [&str; 3] = ["wade-graph", "wade-rooms", "wade-store"];
/// What these files deserialize is JSON.
const NOT_PACKED: [&str; 5] = ["access.rs", "import.rs", "outliers.rs", "pdu.rs", "policy.rs"];

#[derive(Default)]
struct Layouts {
    lines: BTreeSet<String>,
    /// The name and the meaning of each `type`.
    aliases: Vec<(String, String)>,
}

impl Visit<'_> for Layouts {
    fn visit_item_struct(&mut self, item: &ItemStruct) {
        if is_deserialized(&item.attrs) {
            let (name, options) = (&item.ident, serde_options(&item.attrs));
            self.lines.insert(format!("{options}struct {name}{}", fields(&item.fields)));
        }
        // A room's engine stores each of these as a record of its own.
        let types = item.fields.iter().map(|field| (field, text(&field.ty)));
        for (field, saved) in types.filter(|(_, it)| it.contains("Saved<")) {
            let name = field.ident.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
            self.lines.insert(format!("field {name}{saved}"));
        }
    }

    /// A line for each variant, since more may follow them.
    fn visit_item_enum(&mut self, item: &ItemEnum) {
        if is_deserialized(&item.attrs) {
            for (number, variant) in item.variants.iter().enumerate() {
                let options = serde_options(&item.attrs) + &serde_options(&variant.attrs);
                let (name, variant, fields) = (&item.ident, &variant.ident, &variant.fields);
                let fields = self::fields(fields);
                self.lines.insert(format!("{options}enum {name} {number}: {variant}{fields}"));
            }
        }
    }

    fn visit_item_type(&mut self, item: &ItemType) {
        self.aliases.push((item.ident.to_string(), text(&item.ty)));
    }

    fn visit_item_mod(&mut self, item: &ItemMod) {
        if item.ident != "tests" {
            syn::visit::visit_item_mod(self, item);
        }
    }
}

fn text(code: &impl ToTokens) -> String {
    code.to_token_stream().to_string().replace(' ', "").replace(',', ", ")
}

fn is_deserialized(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|it| it.path().is_ident("derive") && text(it).contains("Deserialize"))
}

/// Those that can change the bytes.
fn serde_options(attributes: &[Attribute]) -> String {
    let is_harmless =
        |it: &str| ["default", "borrow", "rename"].iter().any(|word| it.contains(word));
    let options = attributes.iter().filter(|it| it.path().is_ident("serde")).map(text);
    options.filter(|it| !is_harmless(it)).map(|it| it + " ").collect()
}

fn fields(fields: &Fields) -> String {
    let describe = |field: &Field| {
        let name = field.ident.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
        format!("{}{name}{}", serde_options(&field.attrs), text(&field.ty))
    };
    let stored = fields.iter().map(describe).filter(|it| !it.starts_with("#[serde(skip)]"));
    let stored = Vec::from_iter(stored).join(", ");
    if stored.is_empty() { stored } else { format!("({stored})") }
}

fn present_layouts() -> BTreeSet<String> {
    let mut layouts = Layouts::default();
    for name in CRATES {
        for path in files(&root().join("crates").join(name).join("src"), "rs") {
            let is_test = short(&path).contains("/tests/");
            if !is_test && !NOT_PACKED.iter().any(|name| path.ends_with(name)) {
                layouts.visit_file(&syn::parse_file(&read(&path)).expect("it is Rust"));
            }
        }
    }
    let Layouts { mut lines, aliases } = layouts;
    let all = Vec::from_iter(lines.clone()).join(" ");
    let words = BTreeSet::from_iter(all.split(|it: char| !it.is_alphanumeric()));
    let used = aliases.into_iter().filter(|(name, _)| words.contains(&**name));
    lines.extend(used.map(|(name, meaning)| format!("type {name} = {meaning}")));
    lines
}

#[test]
fn every_packed_type_keeps_the_layout_with_which_it_was_released() {
    let (path, present) =
        (root().join("crates/xtask/tests/tidy/packed_types.txt"), present_layouts());
    let released = BTreeSet::from_iter(read(&path).lines().map(str::to_owned));
    let changed = Vec::from_iter(released.difference(&present).cloned());
    assert_none("existing databases have records with these layouts, which are gone", &changed);
    if env::var_os("PIN_PACKED_TYPES").is_some() {
        fs::write(path, String::from_iter(present.into_iter().map(|line| line + "\n"))).unwrap();
    }
}
