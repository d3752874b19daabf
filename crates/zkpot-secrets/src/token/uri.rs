//! PKCS #11 URIs (RFC 7512).

use std::collections::BTreeMap;
use std::path::Path;

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use zeroize::Zeroizing;

use super::TokenError;

const SCHEME: &str = "pkcs11:";
const PATH_ATTRIBUTES: [&str; 13] = [
    "token",
    "manufacturer",
    "model",
    "serial",
    "library-manufacturer",
    "library-description",
    "library-version",
    "slot-manufacturer",
    "slot-description",
    "slot-id",
    "object",
    "id",
    "type",
];
const QUERY_ATTRIBUTES: [&str; 4] = ["module-name", "module-path", "pin-source", "pin-value"];

pub(crate) fn is_uri(text: &str) -> bool {
    text.get(..SCHEME.len()).is_some_and(|scheme| scheme.eq_ignore_ascii_case(SCHEME))
}

/// Returns the path in the value of `pin-source`.
pub(super) fn strip_file_scheme(source: &str) -> &str {
    source.strip_prefix("file://").or(source.strip_prefix("file:")).unwrap_or(source)
}

/// Returns the URI `text` with its relative paths resolved against `directory`. A `module-path` without
/// a slash stays a name that the dynamic linker searches for.
pub(crate) fn resolve_uri_paths(text: &str, directory: &Path) -> String {
    let Some((path, query)) = text.split_once('?') else { return text.to_owned() };
    let resolve_attribute = |attribute: &str| {
        let (name, value) = attribute.split_once('=')?;
        let value = percent_decode_str(value).decode_utf8().ok()?;
        let path = directory.join(match name.to_ascii_lowercase().as_str() {
            "pin-source" => strip_file_scheme(&value),
            "module-path" if value.contains('/') => &value,
            _ => return None,
        });
        Some(format!(
            "{name}={}",
            percent_encode(path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC)
        ))
    };
    let attributes =
        query.split('&').map(|text| resolve_attribute(text).unwrap_or_else(|| text.to_owned()));
    format!("{path}?{}", Vec::from_iter(attributes).join("&"))
}

/// The decoded attributes of a URI.
pub(super) struct TokenUri(BTreeMap<&'static str, Zeroizing<Vec<u8>>>);

impl TokenUri {
    /// An error quotes no part of `text`, which may hold a PIN.
    pub(super) fn parse(text: &str) -> Result<Self, TokenError> {
        let text = text.get(SCHEME.len()..).unwrap_or_default();
        let (path, query) = text.split_once('?').unwrap_or((text, ""));
        let mut attributes = BTreeMap::new();
        let components = [(path, ';', &PATH_ATTRIBUTES[..]), (query, '&', &QUERY_ATTRIBUTES[..])];
        for (component, separator, names) in components {
            for attribute in component.split(separator).filter(|attribute| !attribute.is_empty()) {
                let parsed = attribute.split_once('=').and_then(|(name, value)| {
                    Some((*names.iter().find(|known| known.eq_ignore_ascii_case(name))?, value))
                });
                let (name, value) = parsed.ok_or_else(|| {
                    let (path, query) = (PATH_ATTRIBUTES.join(", "), QUERY_ATTRIBUTES.join(", "));
                    TokenError::InvalidUri(format!(
                        "expected only the attributes {path}, and after `?` {query}"
                    ))
                })?;
                let value = Zeroizing::new(percent_decode_str(value).collect());
                if attributes.insert(name, value).is_some() {
                    return Err(TokenError::InvalidUri(format!("`{name}` is repeated")));
                }
            }
        }
        if attributes.contains_key("pin-source") && attributes.contains_key("pin-value") {
            return Err(TokenError::InvalidUri("it has both `pin-source` and `pin-value`".into()));
        }
        Ok(Self(attributes))
    }

    pub(super) fn get_bytes(&self, name: &str) -> Option<&[u8]> {
        self.0.get(name).map(|value| &value[..])
    }

    pub(super) fn get_text(&self, name: &str) -> Result<Option<&str>, TokenError> {
        let text = self.get_bytes(name).map(str::from_utf8).transpose();
        text.map_err(|_| TokenError::InvalidUri(format!("`{name}` is not UTF-8")))
    }

    /// Returns whether `library-version` is absent or equals `major.minor`. Its minor defaults to 0.
    pub(super) fn allows_library_version(&self, major: u8, minor: u8) -> Result<bool, TokenError> {
        let Some(text) = self.get_text("library-version")? else { return Ok(true) };
        let (major_text, minor_text) = text.split_once('.').unwrap_or((text, "0"));
        let expected = major_text.parse().ok().zip(minor_text.parse().ok());
        expected
            .map(|expected| (major, minor) == expected)
            .ok_or_else(|| TokenError::InvalidUri("`library-version` is not MAJOR[.MINOR]".into()))
    }

    /// Returns whether the attribute `name` is absent or equals `actual`.
    pub(super) fn allows_value(&self, name: &str, actual: &str) -> bool {
        self.get_bytes(name).is_none_or(|expected| expected == actual.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_attributes() {
        let uri = TokenUri::parse("pkcs11:token=My%20token;id=%01%ff?module-path=/a;b.so").unwrap();
        assert!(uri.allows_value("token", "My token") && !uri.allows_value("token", "My"));
        assert!(uri.allows_value("serial", "1"));
        assert_eq!(uri.get_bytes("id").unwrap(), [1, 255]);
        assert_eq!(uri.get_text("module-path").unwrap(), Some("/a;b.so"));
        let uri = TokenUri::parse("pkcs11:library-version=2").unwrap();
        assert!(uri.allows_library_version(2, 0).unwrap());
        assert!(!uri.allows_library_version(2, 6).unwrap());
    }

    #[test]
    fn refuses_unknown_and_conflicting_attributes_without_quoting_the_pin() {
        for text in [
            "pkcs11:tokn=a?pin-value=1234",
            "pkcs11:pin-value=1234",
            "pkcs11:?pin-value=12&1234",
            "pkcs11:?pin-value=1234&pin-value=1234",
            "pkcs11:?pin-value=1234&pin-source=file",
        ] {
            let message = TokenUri::parse(text).err().expect(text).to_string();
            assert!(!message.contains("1234"), "{message}");
        }
    }
}
