//! From rows of samples to pixels, with libjpeg's arithmetic.

/// Lines are padded to a multiple of this, so that no loop has a slow end.
pub const BLOCK: usize = 64;

/// Doubles a row of colour samples across, down or both. The nearest sample counts three times as much
/// as the next, which downwards is in the row `far`. Both rows have a sample more at each end.
#[inline(always)]
pub fn spread(near: &[u8], far: &[u8], is_halved: [bool; 2], is_lower: bool, full: &mut [u8]) {
    let count = near.len() - 2;
    let sum = |shift: usize| {
        let (near, far) = (&near[shift..][..count], &far[shift..][..count]);
        move |at: usize| 3 * u16::from(near[at]) + u16::from(far[at])
    };
    let (left, middle, right) = (sum(0), sum(1), sum(2));
    // Halves round up and down in turn.
    if is_halved[0] {
        let pairs = &mut full.as_chunks_mut::<2>().0[..count];
        let rounding = if is_halved[1] { [8, 7] } else { [4, 8] };
        for (at, pair) in pairs.iter_mut().enumerate() {
            let first = (3 * middle(at) + left(at) + rounding[0]) >> 4;
            let second = (3 * middle(at) + right(at) + rounding[1]) >> 4;
            *pair = (first | second << 8).to_le_bytes();
        }
    } else {
        for (at, sample) in full[..count].iter_mut().enumerate() {
            *sample = ((middle(at) + 1 + u16::from(is_lower)) >> 2) as u8;
        }
    }
}

/// JFIF's conversion, with factors of sixteen binary places. They are 1.402, -0.344, -0.714 and 1.772,
/// less their nearest whole numbers.
#[inline(always)]
pub fn to_rgb([lumas, blues, reds]: [&[u8]; 3], colours: &mut [Vec<u8>; 3]) {
    let [to_red, to_green, to_blue] = colours.each_mut().map(|it| it.as_chunks_mut::<BLOCK>().0);
    let [lumas, blues, reds] = [lumas, blues, reds].map(|it| it.as_chunks::<BLOCK>().0);
    for block in 0..to_red.len() {
        let (lumas, blues, reds) = (lumas[block], blues[block], reds[block]);
        let mut pixels = [[0; BLOCK]; 3];
        for at in 0..BLOCK {
            let (blue, red) = (i16::from(blues[at]) - 128, i16::from(reds[at]) - 128);
            let with = |colour: i16| (i16::from(lumas[at]) + colour).clamp(0, 255) as u8;
            pixels[0][at] = with(red + weighed([blue, red], [0, 26_345]));
            pixels[1][at] = with(weighed([blue, red], [-22_554, 18_734]) - red);
            pixels[2][at] = with(2 * blue + weighed([blue, red], [-14_942, 0]));
        }
        [to_red[block], to_green[block], to_blue[block]] = pixels;
    }
}

/// The rounded sum of two products. With each factor split into its bytes, all fits in 16 bits.
#[inline(always)]
fn weighed([blue, red]: [i16; 2], factors: [i16; 2]) -> i16 {
    let lows = factors.map(|it| i16::from(it as i8));
    let highs = [(factors[0] - lows[0]) >> 8, (factors[1] - lows[1]) >> 8];
    (highs[0] * blue + highs[1] * red + ((lows[0] * blue + lows[1] * red) >> 8) + 128) >> 8
}
