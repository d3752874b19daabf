//! Mistakes in new members that the ledger's rules admit, and that take a quorum to correct.
//!
//! Members of the parent configuration are not checked, so an old mistake blocks no change.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use unicode_normalization::UnicodeNormalization;
use url::{Position, Url};
use zkpot_client::normalize_host;
use zkpot_ledger::{BenchmarkDigest, Evaluation, Settings, Validator};

use crate::GovernanceError;

/// Checks the members that `settings` has and `parent` lacks.
pub(crate) fn check_new_members(
    settings: &Settings,
    parent: Option<&Settings>,
) -> Result<(), GovernanceError> {
    let is_new = |validator| parent.is_none_or(|parent| !parent.validators.contains(validator));
    for validator in &settings.validators {
        if is_new(validator) {
            check_addresses(validator, &settings.validators)?;
        }
        let mut validators = settings.validators.iter();
        if let Some(holder) = validators.find(|other| other.public_key == validator.operator_key)
            && (is_new(validator) || is_new(holder))
        {
            let (name, holder) = (validator.name.clone(), holder.name.clone());
            return Err(GovernanceError::OnlineOperatorKey { name, holder });
        }
    }
    let old_banks = BTreeSet::from_iter(parent.into_iter().flat_map(iterate_curating_banks));
    if let Some((name, _)) = iterate_curating_banks(settings).find(|b| !old_banks.contains(b)) {
        return Err(GovernanceError::CuratingBank(name.into()));
    }
    check_new_names(iterate_names(settings), parent.into_iter().flat_map(iterate_names))
}

/// Checks that no new group of `settings` is another spelling of a group, and so has its own limit. Only
/// the author of a description runs this, because a registrar could otherwise block its approvals.
pub(crate) fn check_new_groups(
    settings: &Settings,
    parent: Option<&Settings>,
) -> Result<(), GovernanceError> {
    check_new_names(iterate_groups(settings), parent.into_iter().flat_map(iterate_groups))
}

fn iterate_groups(settings: &Settings) -> impl Iterator<Item = (&'static str, &str)> {
    let groups = settings.banks.iter().map(|bank| &bank.group);
    let groups = groups.chain(settings.registrars.iter().map(|entry| &entry.group)).flatten();
    BTreeSet::from_iter(groups).into_iter().map(|name| ("group", name.as_str()))
}

/// Checks those of `names` that are not among `old_names`. Each has its role.
fn check_new_names<'a>(
    names: impl Iterator<Item = (&'static str, &'a str)>,
    old_names: impl Iterator<Item = (&'static str, &'a str)>,
) -> Result<(), GovernanceError> {
    let old_names = BTreeSet::from_iter(old_names);
    let (kept_names, new_names): (Vec<_>, Vec<_>) =
        names.partition(|name| old_names.contains(name));
    let mut normalized_names: BTreeMap<_, _> =
        kept_names.into_iter().map(|(role, name)| ((role, normalize_name(name)), name)).collect();
    for (role, name) in new_names {
        if let Some(other) = normalized_names.insert((role, normalize_name(name)), name) {
            return Err(GovernanceError::SimilarNames {
                role,
                name: name.into(),
                other: other.into(),
            });
        }
        if name.trim() != name {
            return Err(GovernanceError::PaddedName { role, name: name.into() });
        }
    }
    Ok(())
}

/// Iterates over the name of each bank whose key is also a curator's, with the digest of the scheduled
/// holdout, or `None` for rolling ones.
fn iterate_curating_banks(
    settings: &Settings,
) -> impl Iterator<Item = (&str, Option<BenchmarkDigest>)> {
    let rolling = settings.curators.iter().map(|curator| (curator.public_key, None));
    let scheduled = settings.schedule.iter().filter_map(|entry| match entry.evaluation {
        Evaluation::Holdout { curator, .. } => Some((curator, Some(entry.digest))),
        Evaluation::Public => None,
    });
    rolling.chain(scheduled).filter_map(|(key, digest)| {
        let bank = settings.banks.iter().find(|bank| bank.public_key == Some(key))?;
        Some((bank.name.as_str(), digest))
    })
}

fn iterate_names(settings: &Settings) -> impl Iterator<Item = (&'static str, &str)> {
    let validators = settings.validators.iter().map(|entry| ("validator", entry.name.as_str()));
    // A registrar could otherwise block a repair with a look-alike of the name of a discarded bank.
    let banks = settings
        .banks
        .iter()
        .filter(|bank| !bank.is_discarded())
        .map(|entry| ("bank", entry.name.as_str()));
    let auditors = settings.auditors.iter().map(|entry| ("auditor", entry.name.as_str()));
    let curators = settings.curators.iter().map(|entry| ("curator", entry.name.as_str()));
    let registrars = settings.registrars.iter().map(|entry| ("registrar", entry.name.as_str()));
    validators.chain(banks).chain(auditors).chain(curators).chain(registrars)
}

/// Removes differences of case, of Unicode form, of the kind and amount of whitespace, and of zero-width
/// spaces.
pub(crate) fn normalize_name(name: &str) -> String {
    let visible = String::from_iter(name.nfkc())
        .replace(['\u{200b}', '\u{2060}', '\u{feff}'], "")
        .to_lowercase();
    Vec::from_iter(visible.split_whitespace()).join(" ")
}

fn check_addresses(validator: &Validator, validators: &[Validator]) -> Result<(), GovernanceError> {
    const CONNECTABLE: &str =
        "a DNS name or unicast address and a port that others can connect to, not a wildcard";
    let Validator { name, peer_address, api_url, .. } = validator;
    let reject = |field, value: &String, expected| {
        let (name, value) = (name.clone(), value.clone());
        Err(GovernanceError::InvalidAddress { name, field, value, expected })
    };
    let peer_url = Url::parse(&format!("tcp://{peer_address}"));
    if !peer_url.is_ok_and(|url| url.port().is_some() && url.authority() == peer_address) {
        return reject("peer_address", peer_address, "host:port");
    }
    if api_url.contains(char::is_whitespace) || !has_served_scheme(api_url) {
        return reject("api_url", api_url, "https://host:port, or http:// on a loopback address");
    }
    let [peer_endpoint, api_endpoint] = parse_endpoints(validator);
    for (field, value, endpoint) in
        [("peer_address", peer_address, &peer_endpoint), ("api_url", api_url, &api_endpoint)]
    {
        if value.contains('@') {
            return reject(field, value, "no user name or password");
        }
        if endpoint.is_none() {
            return reject(field, value, CONNECTABLE);
        }
        let mut others = validators.iter().filter(|other| other.name != *name);
        if others.any(|other| parse_endpoints(other).contains(endpoint)) {
            return reject(field, value, "a host and port that no other validator has");
        }
    }
    if Url::parse(api_url).is_ok_and(|url| &url[Position::BeforePath..] != "/") {
        return reject("api_url", api_url, "no path, query or fragment after the port");
    }
    if peer_endpoint == api_endpoint {
        return reject("api_url", api_url, "another port than that of peer_address");
    }
    Ok(())
}

fn parse_ip_address(url: &Url) -> Option<IpAddr> {
    url.host_str()?.trim_matches(['[', ']']).parse().ok()
}

/// Returns the canonical host and port of `peer_address` and of `api_url`, if they are connectable.
pub(crate) fn parse_endpoints(validator: &Validator) -> [Option<(String, u16)>; 2] {
    let is_connectable = |address: IpAddr| {
        !address.is_unspecified()
            && !address.is_multicast()
            && match address {
                IpAddr::V4(address) => !address.is_broadcast(),
                IpAddr::V6(address) => !address.is_unicast_link_local(),
            }
    };
    [&format!("http://{}", validator.peer_address), &validator.api_url].map(|text| {
        let url = Url::parse(text).ok()?;
        let (host, port) = (normalize_host(url.host_str()?)?, url.port_or_known_default()?);
        (port != 0 && host.parse().ok().is_none_or(is_connectable)).then_some((host, port))
    })
}

/// Returns whether a validator would speak the scheme of `api_url`. Beyond loopback it serves TLS.
fn has_served_scheme(api_url: &str) -> bool {
    Url::parse(api_url).is_ok_and(|url| {
        let is_loopback = url.host_str() == Some("localhost")
            || parse_ip_address(&url).is_some_and(|address| address.is_loopback());
        api_url.starts_with("https://") || api_url.starts_with("http://") && is_loopback
    })
}

#[cfg(test)]
mod tests {
    use super::has_served_scheme;

    #[test]
    fn plain_http_is_accepted_only_on_loopback() {
        for url in ["https://north.example:7001", "http://127.0.0.1:7001", "http://[::1]:7001"] {
            assert!(has_served_scheme(url), "{url}");
        }
        for url in ["http://north.example:7001", "http://192.0.2.1:7001", "north.example:7001"] {
            assert!(!has_served_scheme(url), "{url}");
        }
    }
}
