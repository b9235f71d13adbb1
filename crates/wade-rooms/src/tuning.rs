//! How the engine divides its work. None of these values changes a final verdict or state.

/// A plain peer's list of a state with no more entries than this is ten kilobytes, so every such
/// state is cross-checked.
pub const SMALL_STATE: u32 = 200;

/// With this many heads, no more hidden ones are taken in unasked. The peak makes 77 at most.
pub const CROWD: usize = 128;

pub(crate) struct Tuning {
    /// How many events and nodes a state resolution may read on the writer's thread. A costlier one
    /// runs in the background.
    pub(crate) resolution_reads: u32,
    /// The same during a re-authorization, which can do nothing else meanwhile.
    pub(crate) resolution_reads_during_reauth: u32,
    /// How many rows of the log are authorized again in one turn of the writer.
    pub(crate) reauth_rows: usize,
    /// The same for backfilled rows, which need no state resolution.
    pub(crate) backfill_reauth_rows: usize,
    /// The heads are recorded every so many rows. A re-authorization can begin only at such a row.
    pub(crate) checkpoint_every: u64,
    /// Each sender's latest event is saved every so many rows. This bounds both the memory and what
    /// a restart reads again.
    pub(crate) sender_order_flush_every: u64,
    /// After this many events under partial state, the state at the join is too old to go on from.
    pub(crate) long_resync: u64,
    /// How many expired rows are taken off the disk in one commit.
    pub(crate) sweep_rows: usize,
    /// How many changes of state the list of substitutes names. It is saved whole.
    pub(crate) listed_substitutes: usize,
    /// How many rows are moved before their descendants in one commit.
    pub(crate) moved_rows: usize,
    /// How many ancestors of a bridge are tested for soft failure again in one turn.
    pub(crate) reconsidered_rows: usize,
    /// Fetched events of this weight wait in memory, before any of them is shelved.
    pub(crate) fetched_in_memory: usize,
    /// How many events' shelved children are listed together.
    pub(crate) parents_on_a_page: u32,
    /// How many unused nodes of states a long computation may leave in memory.
    pub(crate) scratch_nodes: usize,
}

impl Tuning {
    /// With these, a turn of the writer takes a millisecond or two.
    pub(crate) const DEFAULT: Self = Self {
        resolution_reads: 2000,
        resolution_reads_during_reauth: 20_000,
        reauth_rows: 32,
        backfill_reauth_rows: 128,
        checkpoint_every: 1024,
        sender_order_flush_every: 8192,
        long_resync: 1000,
        sweep_rows: 512,
        listed_substitutes: 16_384,
        moved_rows: 128,
        reconsidered_rows: 256,
        fetched_in_memory: 2048,
        parents_on_a_page: 1024,
        scratch_nodes: 16_384,
    };
}
