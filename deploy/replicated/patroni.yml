# One of the database's three nodes. `database-node` adds its addresses and passwords.
scope: wade

bootstrap:
  # Patroni copies this part into etcd once. Change it afterwards with `patronictl edit-config`.
  dcs:
    # A commit returns only when a replica has it, and only that replica may be promoted. Without
    # `strict`, a primary that has lost both replicas would acknowledge what only it has.
    synchronous_mode: true
    synchronous_mode_strict: true
    # A primary that has not been heard from for `ttl` seconds is replaced, and that is most of the
    # time of a failover. It must be at least `loop_wait` + 2 * `retry_timeout`. Versions of
    # Patroni after Debian 12's raise it to 20.
    ttl: 10
    loop_wait: 2
    retry_timeout: 4
    postgresql:
      # A former primary discards the commits that it never acknowledged, and becomes a replica.
      use_pg_rewind: true
  initdb:
    - encoding: UTF8
    - no-locale
    - data-checksums
  post_bootstrap: psql --no-psqlrc --set ON_ERROR_STOP=1 --file create-database.sql

postgresql:
  # Paths are relative to the node's folder.
  data_dir: postgresql
  pgpass: pgpass
  authentication:
    superuser: { username: postgres }
    replication: { username: replicator }
  parameters:
    unix_socket_directories: ""
  pg_hba:
    - host all all all scram-sha-256
    - host replication replicator all scram-sha-256
  # Otherwise a new replica's copy waits for a checkpoint that is spread over minutes.
  basebackup:
    checkpoint: fast
