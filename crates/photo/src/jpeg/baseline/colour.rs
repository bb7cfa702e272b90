//! From rows of samples to pixels, with libjpeg's arithmetic.

use bytemuck::cast;

/// Lines are padded to a multiple of this, so that no loop has a slow end.
pub const BLOCK: usize = 64;
const PAIRS: usize = BLOCK / 2;

/// Doubles a row of colour samples across, down or both. The nearest sample counts three times as much
/// as the next, which downwards is in the row `far`. Both rows have a sample more at each end.
#[inline(always)]
pub fn spread(near: &[u8], far: &[u8], is_halved: [bool; 2], is_lower: bool, full: &mut [u8]) {
    // The compiler gives a loop over a whole line a slow end, however that is padded (journal 6301).
    for (block, full) in full.as_chunks_mut::<BLOCK>().0.iter_mut().enumerate() {
        // Halves round up and down in turn.
        if is_halved[0] {
            let start = block * PAIRS;
            let left = blended::<PAIRS>(near, far, start);
            let middle = blended::<PAIRS>(near, far, start + 1);
            let right = blended::<PAIRS>(near, far, start + 2);
            let rounding = if is_halved[1] { [8, 7] } else { [4, 8] };
            let mut pairs = [0; PAIRS];
            for at in 0..PAIRS {
                let first = (3 * middle[at] + left[at] + rounding[0]) >> 4;
                let second = (3 * middle[at] + right[at] + rounding[1]) >> 4;
                pairs[at] = (first | second << 8).to_le();
            }
            *full = cast(pairs);
        } else {
            let middle = blended::<BLOCK>(near, far, block * BLOCK + 1);
            for at in 0..BLOCK {
                full[at] = ((middle[at] + 1 + u16::from(is_lower)) >> 2) as u8;
            }
        }
    }
}

#[inline(always)]
fn blended<const N: usize>(near: &[u8], far: &[u8], start: usize) -> [u16; N] {
    let (near, far, mut sums) = (&near[start..][..N], &far[start..][..N], [0; N]);
    for at in 0..N {
        sums[at] = 3 * u16::from(near[at]) + u16::from(far[at]);
    }
    sums
}

/// Pixels are converted in pairs, so that no byte leaves its lane of a vector.
#[inline(always)]
pub fn to_rgb([lumas, blues, reds]: [&[u8]; 3], colours: &mut [Vec<u8>; 3]) {
    let [to_red, to_green, to_blue] = colours.each_mut().map(|it| it.as_chunks_mut::<BLOCK>().0);
    let [lumas, blues, reds] = [lumas, blues, reds].map(|it| it.as_chunks::<BLOCK>().0);
    for block in 0..to_red.len() {
        let [lumas, blues, reds]: [[u16; PAIRS]; 3] =
            [cast(lumas[block]), cast(blues[block]), cast(reds[block])];
        let mut pairs = [[0_u16; PAIRS]; 3];
        for at in 0..PAIRS {
            let low = rgb(lumas[at] & 0xFF, blues[at] & 0xFF, reds[at] & 0xFF);
            let high = rgb(lumas[at] >> 8, blues[at] >> 8, reds[at] >> 8);
            for channel in 0..3 {
                pairs[channel][at] = low[channel] | high[channel] << 8;
            }
        }
        [to_red[block], to_green[block], to_blue[block]] = cast(pairs);
    }
}

/// JFIF's conversion, with factors of sixteen binary places. They are 1.402, -0.344, -0.714 and 1.772,
/// less their nearest whole numbers.
#[inline(always)]
fn rgb(luma: u16, blue: u16, red: u16) -> [u16; 3] {
    let (blue, red) = (blue.cast_signed() - 128, red.cast_signed() - 128);
    let with = |colour: i16| (luma.cast_signed() + colour).clamp(0, 255).cast_unsigned();
    [
        with(red + weighed([blue, red], [0, 26_345])),
        with(weighed([blue, red], [-22_554, 18_734]) - red),
        with(2 * blue + weighed([blue, red], [-14_942, 0])),
    ]
}

/// The rounded sum of two products. With each factor split into its bytes, all fits in 16 bits.
#[inline(always)]
fn weighed([blue, red]: [i16; 2], factors: [i16; 2]) -> i16 {
    let lows = factors.map(|it| i16::from(it as i8));
    let highs = [(factors[0] - lows[0]) >> 8, (factors[1] - lows[1]) >> 8];
    (highs[0] * blue + highs[1] * red + ((lows[0] * blue + lows[1] * red) >> 8) + 128) >> 8
}
