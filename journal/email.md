# A link in an email is bound to the password

Every forgotten password needed an admin, and an import dropped Synapse's addresses. An address is also a second way into an account, so most of the design is what a link may not do.

| first design | what was wrong | now |
|---|---|---|
| A link lasts an hour, whatever happens. | A thief asks to add his address, waits for the owner's reset, and then follows the link. | A link made for an account names its password's hash, and ends with it. |
| Any account with an address can be reset. | That gives a password to an account that had only single sign-on, past the provider's checks. | Only an account that has a password. |
| One rate for each recipient. | Five anonymous requests an hour, whose links are useless to the owner, blocked every reset. | Links that reset a password by themselves count apart. |

A second reader found all three by reading. Following a link changes nothing until its form is sent, since mail scanners follow links. No request for a link shows whether an account has the address.
Links are kept in memory, so strangers write nothing to the disk, and a restart costs a second email.
