//! Listing the tips that have been [set aside](crate::engine::heads::non_members) as coming from outside the room.

use ruma::ServerName;
use wade_graph::EventIndex;
use wade_store::rooms::{AuthResult, Verdict};

use super::Judge;
use crate::Result;

impl Judge<'_> {
    /// The tips that are set aside in this participation, among those charged to `server`.
    pub(crate) fn outside_tips_of(
        &mut self,
        server: &ServerName,
    ) -> Result<Vec<(EventIndex, AuthResult)>> {
        self.outside_tips(|payer| payer == server.as_str())
    }

    pub(crate) fn outside_tips(
        &mut self,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<(EventIndex, AuthResult)>> {
        let (mode, mut found) = (self.base.mode(), Vec::new());
        for tip in Vec::from_iter(self.base.agenda.tips.lasting().charged_to(is_wanted)) {
            if let Some((index, meta)) = self.base.buffer.find_meta_of(tip)?
                && self.base.buffer.is_from_outside(index)?
                && meta.log_index >= Some(self.base.log.start())
                && !self.present.heads.contains(index)
                && let Some((result, _)) = mode.auth_result(&meta)
                && result.verdict == Verdict::Accepted
            {
                found.push((index, result));
            }
        }
        Ok(found)
    }
}
