//! The streams in 4:4:4 to which libde265 gives wrong colours, with no warning (journal 4200).

use super::editor::{Editor, PICTURE, SEQUENCE};

/// For a sequence that implies the default scaling lists, one that names them. Otherwise old releases
/// never set those for its largest blocks of colour, and use what their memory held.
pub fn with_named_lists(unit: &[u8]) -> Option<Vec<u8>> {
    let mut unit = sequence(unit)?;
    (unit.keep(1)? == 1 && unit.take(1)? == 0).then_some(())?;
    unit.put(1, 1);
    // Each of the twenty is a copy of the default.
    (0..20).for_each(|_| unit.put(0b01, 2));
    unit.finish()
}

/// Whether its colours would be wrong even so. Some releases `mispredict` colours from luma.
pub fn is_misread(units: &[&[u8]], mispredicts: bool) -> bool {
    let is_odd = |mut unit: Editor| Some(unit.keep(1)? == 1 && has_odd_lists(&mut unit)?);
    let sequences = Vec::from_iter(units.iter().filter_map(|it| sequence(it).map(is_odd)));
    let mut pictures = units.iter().filter_map(|it| picture(it));
    sequences.contains(&Some(true))
        || !sequences.is_empty() && pictures.any(|[odd, predicts]| odd || predicts && mispredicts)
}

/// The largest blocks of colour have the lists of the next smaller ones. Old releases take those of
/// smaller ones still, and new releases that of luma.
fn has_odd_lists(unit: &mut Editor) -> Option<bool> {
    let [_, small, right, [luma, ..]] = unit.keep_scaling_lists()?;
    Some([1, 2].into_iter().any(|colour| right[colour] != small[colour] || right[colour] != luma))
}

/// One in 4:4:4, read up to its flag for scaling lists.
fn sequence(unit: &[u8]) -> Option<Editor> {
    let mut unit = (unit.first()? >> 1 == SEQUENCE).then(|| Editor::new(unit))?;
    (unit.keep_colour_format()? == 3).then_some(())?;
    unit.keep_numbers(2)?;
    let is_cropped = unit.keep(1)?;
    unit.keep_numbers(4 * is_cropped)?;
    unit.keep_block_sizes().map(|_| unit)
}

/// Whether it has odd lists, and whether it predicts colours from luma.
fn picture(unit: &[u8]) -> Option<[bool; 2]> {
    let unit = &mut (unit.first()? >> 1 == PICTURE).then(|| Editor::new(unit))?;
    unit.keep(16)?;
    unit.keep_numbers(2)?;
    unit.keep(7)?;
    unit.keep_numbers(3)?;
    let flags = unit.keep(3)?;
    let (skips_transforms, has_quantiser_depth) = (flags >> 1 & 1, flags & 1);
    unit.keep_numbers(has_quantiser_depth + 2)?;
    let has_tiles = unit.keep(6)? & 0b10 != 0;
    if has_tiles {
        let (borders, is_even) = (unit.keep_number()? + unit.keep_number()?, unit.keep(1)?);
        unit.keep_numbers(borders * (1 - is_even))?;
        unit.keep(1)?;
    }
    if unit.keep(2)? & 1 == 1 {
        unit.keep(1)?;
        unit.keep_deblocking()?;
    }
    let is_odd = has_odd_lists(unit)?;
    unit.keep(1)?;
    unit.keep_number()?;
    let has_range_extension = unit.keep(2)? & 1 == 1 && unit.keep(8)? >> 7 == 1;
    let mut predicts = || unit.keep_numbers(skips_transforms).and_then(|()| unit.keep(1));
    Some([is_odd, has_range_extension && predicts()? == 1])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A unit of this kind, from its bits.
    fn unit(kind: u8, bits: &str) -> Vec<u8> {
        let mut unit = Editor::new(&[]);
        unit.put(u32::from(kind) << 9 | 1, 16);
        bits.chars().filter_map(|it| it.to_digit(2)).for_each(|bit| unit.put(bit, 1));
        unit.put(1, 1);
        unit.output()
    }

    /// It has two layers, of which the second states its level.
    fn sequence(colours: &str) -> Vec<u8> {
        let profiles = format!("{} 01{} 11111111", "1".repeat(96), "0".repeat(14));
        unit(
            SEQUENCE,
            &format!("0000 001 1 {profiles} 1 {colours} 11 0 111 1 111111 1 010 1111 1 0"),
        )
    }

    #[test]
    fn colours_that_are_predicted_from_luma_are_refused_only_in_releases_that_mispredict() {
        // It skips transforms, and has two tiles of stated sizes.
        let picture = |predicts| {
            let start = "11 0000000 111 010 11 000010 010 1 0 1 1 0 0 0 0 1 0";
            unit(PICTURE, &format!("{start} 1 10000000 1 {predicts} 0 11"))
        };
        let (full, halved) = (sequence("00100 0"), sequence("010"));
        assert!(is_misread(&[&full, &picture(1)], true));
        assert!(!is_misread(&[&full, &picture(1)], false));
        assert!(!is_misread(&[&full, &picture(0)], true));
        assert!(!is_misread(&[&halved, &picture(1)], true));
        assert!(with_named_lists(&full).is_some() && with_named_lists(&halved).is_none());
    }
}
