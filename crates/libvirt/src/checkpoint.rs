//! A checkpoint's XML, as it comes from another host.

use roxmltree::Node;

use crate::writer::Edits;
use crate::xml::parse_document;

/// Gives the XML written afresh.
///
/// libvirt makes a file's path of the name, and would parse a whole `<domain>`.
pub(crate) fn vet(xml: &str) -> Result<String, String> {
    const KNOWN: [&str; 7] =
        ["domaincheckpoint", "name", "description", "parent", "creationTime", "disks", "disk"];
    let document = parse_document(xml, "domaincheckpoint").map_err(|error| error.to_string())?;
    let has_slash = |node: Node<'_, '_>| node.text().is_some_and(|text| text.contains('/'));
    for element in document.descendants().filter(Node::is_element) {
        match element.tag_name().name() {
            "name" if element.descendants().any(has_slash) => {
                return Err("a checkpoint's name has a `/`".into());
            }
            name if !KNOWN.contains(&name) => return Err(format!("a checkpoint has a <{name}>")),
            _ => {}
        }
    }
    Ok(Edits::default().write(document.root_element()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_checkpoint_names_no_file_and_no_domain() {
        let vet = |inner| super::vet(&format!("<domaincheckpoint>{inner}</domaincheckpoint>"));
        vet("<name>a</name><description>1/2</description><disks><disk name='vda'/></disks>")
            .unwrap();
        vet("<name>../../x</name>").unwrap_err();
        vet("<name>..<!-- -->&#47;x</name>").unwrap_err();
        vet("<name>a</name><domain/>").unwrap_err();
    }
}
