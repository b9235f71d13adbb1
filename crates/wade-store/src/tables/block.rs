//! Several short records in one row. Neighbours differ in a byte or two, so a record that is as
//! long as the one before is written as a mask and the bytes that changed.

const IS_PATCH: u8 = 0x80;

/// `records` have ascending offsets below 128, and are shorter than 256 bytes.
pub(super) fn write<'a>(records: impl IntoIterator<Item = (u8, &'a [u8])>) -> Vec<u8> {
    let (mut block, mut previous): (_, &[u8]) = (Vec::with_capacity(600), &[]);
    for (offset, record) in records {
        let changes = record.iter().zip(previous).filter(|(new, old)| new != old);
        if record.len() == previous.len() && changes.clone().count() < record.len() * 3 / 4 {
            block.push(offset | IS_PATCH);
            block.extend(record.chunks(8).zip(previous.chunks(8)).map(|(new, old)| {
                (0..)
                    .zip(new.iter().zip(old))
                    .map(|(bit, (a, b))| u8::from(a != b) << bit)
                    .sum::<u8>()
            }));
            block.extend(changes.map(|(new, _)| new));
        } else {
            block.extend([offset, record.len().try_into().expect("the record is short")]);
            block.extend(record);
        }
        previous = record;
    }
    block
}

/// `None` if it is not a block.
pub(super) fn read(mut block: &[u8], mut visit: impl FnMut(u8, &[u8])) -> Option<()> {
    let mut record = Vec::with_capacity(64);
    while let Some(&head) = block.split_off_first() {
        if head & IS_PATCH == 0 {
            let length = usize::from(*block.split_off_first()?);
            block.split_off(..length)?.clone_into(&mut record);
        } else {
            for (eighth, mut mask) in
                block.split_off(..record.len().div_ceil(8))?.iter().copied().enumerate()
            {
                while mask != 0 {
                    let at = eighth * 8 + mask.trailing_zeros() as usize;
                    *record.get_mut(at)? = *block.split_off_first()?;
                    mask &= mask - 1;
                }
            }
        }
        visit(head & !IS_PATCH, &record);
    }
    Some(())
}
