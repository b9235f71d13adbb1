//! Which addresses may be contacted.
//!
//! Anyone can make us resolve a name of their choosing, so without this check federation would be
//! a way into the network behind the server.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    sync::LazyLock,
};

use ipnet::IpNet;

/// The ranges that IANA's special-purpose registries mark as not globally reachable, and multicast.
static PRIVATE: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12 192.0.0.0/24
     192.0.2.0/24 192.88.99.0/24 192.168.0.0/16 198.18.0.0/15 198.51.100.0/24 203.0.113.0/24
     224.0.0.0/3 ::/96 64:ff9b:1::/48 100::/64 2001::/32 2001:db8::/32 3fff::/20 fc00::/7
     fe80::/10 fec0::/10 ff00::/8"
        .split_whitespace()
        .map(|range| range.parse().expect("the ranges above are well formed"))
        .collect()
});

const WEB_PORTS: [u16; 2] = [80, 443];

pub(crate) struct AddressPolicy {
    allowed: Vec<IpNet>,
    /// Whether an address that is not listed may be dialled only on [`WEB_PORTS`].
    pub(crate) has_only_web_ports: bool,
}

impl AddressPolicy {
    pub(crate) fn allowing(allowed: Vec<IpNet>) -> Self {
        Self { allowed, has_only_web_ports: false }
    }

    pub(crate) fn permits(&self, address: IpAddr) -> bool {
        is_within(address, &self.allowed) || !is_within(address, &PRIVATE)
    }

    pub(crate) fn permits_port(&self, address: IpAddr, port: u16) -> bool {
        !self.has_only_web_ports || WEB_PORTS.contains(&port) || is_within(address, &self.allowed)
    }
}

fn is_within(address: IpAddr, ranges: &[IpNet]) -> bool {
    let address = match address {
        IpAddr::V6(v6) => embedded_v4(v6).map_or(address, IpAddr::V4),
        IpAddr::V4(_) => address,
    };
    ranges.iter().any(|range| range.contains(&address))
}

/// The IPv4 address that traffic to a mapped, NAT64 or 6to4 address ends up at.
fn embedded_v4(address: Ipv6Addr) -> Option<Ipv4Addr> {
    match address.segments() {
        [0, 0, 0, 0, 0, 0xffff, high, low]
        | [0x64, 0xff9b, 0, 0, 0, 0, high, low]
        | [0x2002, high, low, ..] => Some(Ipv4Addr::from(u32::from(high) << 16 | u32::from(low))),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_for_web_sites_dials_other_ports_only_at_listed_addresses() {
        let allowed = vec!["10.1.0.0/16".parse().unwrap()];
        let policy = AddressPolicy { allowed, has_only_web_ports: true };
        let permits = |address: &str, port| policy.permits_port(address.parse().unwrap(), port);

        assert!(permits("192.0.2.1", 443) && permits("10.1.2.3", 8080));
        assert!(!permits("192.0.2.1", 6379));
    }

    #[test]
    fn private_addresses_are_refused_in_every_spelling_unless_listed() {
        let policy = AddressPolicy::allowing(vec!["10.1.0.0/16".parse().unwrap()]);
        let permits = |address: &str| policy.permits(address.parse().unwrap());

        for private in ["127.0.0.1", "10.2.0.1", "169.254.169.254", "0.0.0.0", "::1", "fd00::1"] {
            assert!(!permits(private), "{private}");
        }
        for disguised in ["::ffff:127.0.0.1", "64:ff9b::10.2.0.1", "2002:7f00:1::"] {
            assert!(!permits(disguised), "{disguised}");
        }
        for fine in ["10.1.2.3", "::ffff:10.1.2.3", "93.184.216.34", "2606:2800::1"] {
            assert!(permits(fine), "{fine}");
        }
    }
}
