"""Dumps of PostgreSQL, and the keys that a server has after them."""

from world import need


class Database:
    """The database `wade` of a cluster, handled as docs/postgresql.md says."""

    def __init__(self, cluster, name="wade"):
        self.cluster, self.name, self.url = cluster, name, f"{cluster.url.rpartition('/')[0]}/{name}"
        self.create()

    def tool(self, name, *arguments):
        need(self.cluster.run(name, *self.cluster.address, "-U", "wade", *arguments), f"{name} failed")

    def create(self):
        self.tool("createdb", "--owner", "wade", "--encoding", "UTF8", "--template", "template0", self.name)

    def dump(self, file="wade.dump"):
        self.tool("pg_dump", "--format", "custom", "--file", self.cluster.data / file, self.name)

    def empty(self):
        self.tool("dropdb", "--force", self.name)
        self.create()

    def restore(self, file="wade.dump"):
        self.empty()
        self.tool("pg_restore", "--single-transaction", "--dbname", self.name, self.cluster.data / file)


async def keys_of(server):
    """The IDs of the keys in use, and of the retired ones."""
    body = (await server.federation("GET", "/_matrix/key/v2/server")).body
    return list(body["verify_keys"]), list(body.get("old_verify_keys", {}))
