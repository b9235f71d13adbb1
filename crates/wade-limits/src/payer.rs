//! Who a cost is charged to.

use std::{
    fmt,
    net::{IpAddr, Ipv6Addr},
};

use ruma::{OwnedServerName, OwnedUserId};

/// The party that a connection, a request or a piece of work is charged to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Payer {
    /// An anonymous caller, or a server that shares no room with us, whatever its name.
    Stranger(Address),
    /// A server that shares a room with us.
    Member(OwnedServerName),
    /// One of our own users.
    User(OwnedUserId),
}

/// Where a caller connects from: an IPv4 address, or an IPv6 prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Address(IpAddr);

/// One subscriber is often given a whole /48, so longer prefixes are as free as names are.
const IPV6_PREFIX_BITS: u32 = 48;

impl From<IpAddr> for Address {
    fn from(ip: IpAddr) -> Self {
        Self(match ip.to_canonical() {
            IpAddr::V6(ip) => {
                Ipv6Addr::from_bits(ip.to_bits() & !(u128::MAX >> IPV6_PREFIX_BITS)).into()
            }
            ip => ip,
        })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_subscriber_has_one_address() {
        let address = |ip: &str| Address::from(ip.parse::<IpAddr>().unwrap());
        assert_eq!(address("2001:db8:1:2::1"), address("2001:db8:1:ff00::9"));
        assert_ne!(address("2001:db8:1::1"), address("2001:db8:2::1"));
        assert_eq!(address("::ffff:192.0.2.1"), address("192.0.2.1"));
        assert_ne!(address("::ffff:192.0.2.1"), address("::ffff:192.0.2.2"));
    }
}
