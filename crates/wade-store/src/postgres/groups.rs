//! Running a statement for many lists of parameters. A statement costs both sides several times as
//! much as one more row in it, so the lists go in groups (journal/many-keys-at-once.md).

use std::borrow::Cow;

use crate::Value;

/// Each size is another statement for every connection to prepare.
const SIZES: [usize; 2] = [64, 8];

pub(super) type Statements = Vec<(Cow<'static, str>, Vec<Value>)>;

/// For a statement that has all its parameters in one `VALUES (...)`.
pub(super) fn of_change(sql: &'static str, each: &[Vec<Value>]) -> Statements {
    in_groups(sql, each, |width, rows| with_rows(sql, width, rows))
}

/// For any query. The rows are those for each list in turn.
pub(super) fn of_query(sql: &'static str, each: &[Vec<Value>]) -> Statements {
    in_groups(sql, each, |width, rows| {
        let row = Vec::from_iter((1..=width).map(|number| format!("?{number}"))).join(", ");
        // The `OFFSET` leaves the planner no choice but to run the query for one row after another.
        let one = format!("SELECT * FROM ({}) AS one OFFSET 0", sql.replace('?', "listed.column"));
        let all =
            format!("SELECT found.* FROM (VALUES ({row})) AS listed, LATERAL ({one}) AS found");
        with_rows(&all, width, rows)
    })
}

fn in_groups(
    single: &'static str,
    mut each: &[Vec<Value>],
    grouped: impl Fn(usize, usize) -> String,
) -> Statements {
    let mut statements = Statements::new();
    // A null has no type, and each pattern of types would be prepared apart.
    let is_typed = each.iter().flatten().all(|value| *value != Value::Null);
    for size in SIZES {
        if is_typed && each.len() >= size {
            let (sql, groups) = (grouped(each[0].len(), size), each.chunks_exact(size));
            each = groups.remainder();
            statements.extend(groups.map(|rows| (sql.clone().into(), rows.concat())));
        }
    }
    statements.extend(each.iter().map(|params| (single.into(), params.clone())));
    statements
}

/// A statement whose `VALUES` are one row with `width` parameters, as one with so many `rows`.
fn with_rows(sql: &str, width: usize, rows: usize) -> String {
    let (head, rest) = sql.split_once("VALUES (").expect("it has a row");
    let (row, tail) = rest.split_once(')').expect("its row ends");
    let renumbered = |earlier_rows: usize| {
        let mut parts = row.split('?');
        let start = parts.next().unwrap_or_default().to_owned();
        parts.fold(start, |text, part| {
            let after = part.trim_start_matches(|it: char| it.is_ascii_digit());
            let number: usize = part[..part.len() - after.len()].parse().expect("it is numbered");
            format!("{text}?{}{after}", number + earlier_rows * width)
        })
    };
    format!("{head}VALUES ({}){tail}", Vec::from_iter((0..rows).map(renumbered)).join("), ("))
}
