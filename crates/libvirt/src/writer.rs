//! Writes XML afresh from a parsed tree.
//!
//! decant vets with one parser, and libvirt reads with another. So libvirt never gets a peer's
//! text, only this plainest form of what decant understood: elements, attributes and escaped text.

use std::collections::{HashMap, HashSet};

use roxmltree::{NS_XML_URI, Node, NodeId};

/// What is to differ from the tree.
#[derive(Default)]
pub(crate) struct Edits {
    removed: HashSet<NodeId>,
    removed_attributes: HashMap<NodeId, &'static str>,
    added_attributes: HashMap<NodeId, String>,
    appended: HashMap<NodeId, String>,
}

impl Edits {
    pub fn remove<'a, 'input: 'a>(&mut self, elements: impl Iterator<Item = Node<'a, 'input>>) {
        self.removed.extend(elements.map(|it| it.id()));
    }

    pub fn remove_attribute(&mut self, element: Node<'_, '_>, name: &'static str) {
        self.removed_attributes.insert(element.id(), name);
    }

    pub fn set_attribute(&mut self, element: Node<'_, '_>, name: &'static str, value: &str) {
        self.remove_attribute(element, name);
        self.added_attributes.insert(element.id(), format!(" {name}='{}'", escaped(value)));
    }

    /// Adds `markup` after the children of `element`. Any value in it must be [escaped].
    pub fn append(&mut self, element: Node<'_, '_>, markup: &str) {
        self.appended.entry(element.id()).or_default().push_str(markup);
    }

    /// `element` and all below it, without comments and processing instructions.
    pub fn write(&self, element: Node<'_, '_>) -> String {
        let mut text = String::new();
        self.write_element(element, &mut text);
        text
    }

    fn write_element(&self, element: Node<'_, '_>, text: &mut String) {
        let tag = element.tag_name();
        let name = qualified(tag.namespace().and_then(|it| element.lookup_prefix(it)), tag.name());
        text.extend(["<", &name]);
        let inherited = element.parent_element().map(|parent| parent.namespaces());
        for namespace in element.namespaces() {
            if !inherited.clone().is_some_and(|mut all| all.any(|it| it == namespace)) {
                let name = namespace.name().map_or("xmlns".into(), |it| format!("xmlns:{it}"));
                text.extend([" ", &name, "='", &escaped(namespace.uri()), "'"]);
            }
        }
        let removed = self.removed_attributes.get(&element.id()).copied();
        for attribute in element.attributes().filter(|it| Some(it.name()) != removed) {
            // The default namespace does not hold for attributes.
            let prefix = attribute.namespace().and_then(|uri| match uri {
                NS_XML_URI => Some("xml"),
                _ => element.namespaces().filter(|it| it.uri() == uri).find_map(|it| it.name()),
            });
            let name = qualified(prefix, attribute.name());
            text.extend([" ", &name, "='", &escaped(attribute.value()), "'"]);
        }
        text.extend(self.added_attributes.get(&element.id()).map(String::as_str));
        text.push('>');
        let content = text.len();
        for child in element.children().filter(|it| !self.removed.contains(&it.id())) {
            if child.is_element() {
                self.write_element(child, text);
            } else if child.is_text() {
                escape(child.text().unwrap_or_default(), false, text);
            }
        }
        text.extend(self.appended.get(&element.id()).map(String::as_str));
        match text.len() == content {
            true => text.insert(content - 1, '/'),
            false => text.extend(["</", &name, ">"]),
        }
    }
}

/// `value`, fit to stand between an attribute's quotes.
pub(crate) fn escaped(value: &str) -> String {
    let mut text = String::new();
    escape(value, true, &mut text);
    text
}

/// A parser turns a carriage return into a newline, and in an attribute any white space into a space.
fn escape(value: &str, is_attribute: bool, text: &mut String) {
    for character in value.chars() {
        match character {
            '<' => text.push_str("&lt;"),
            '>' => text.push_str("&gt;"),
            '&' => text.push_str("&amp;"),
            '\r' => text.push_str("&#13;"),
            '\'' if is_attribute => text.push_str("&apos;"),
            '\t' if is_attribute => text.push_str("&#9;"),
            '\n' if is_attribute => text.push_str("&#10;"),
            _ => text.push(character),
        }
    }
}

fn qualified(prefix: Option<&str>, name: &str) -> String {
    prefix.map_or_else(|| name.into(), |prefix| format!("{prefix}:{name}"))
}
