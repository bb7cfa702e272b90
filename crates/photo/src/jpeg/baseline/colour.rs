//! From rows of samples to pixels, with libjpeg's arithmetic.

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

/// JFIF's conversion, with factors of sixteen bits.
#[inline(always)]
pub fn to_rgb([lumas, blues, reds]: [&[u8]; 3], pixels: &mut [[u8; 3]]) {
    let count = pixels.len();
    let (lumas, blues, reds) = (&lumas[..count], &blues[..count], &reds[..count]);
    for at in 0..count {
        let (blue, red) = (i32::from(blues[at]) - 128, i32::from(reds[at]) - 128);
        let with = |colour: i32| {
            (i16::from(lumas[at]) + ((colour + (1 << 15)) >> 16) as i16).clamp(0, 255) as u8
        };
        pixels[at] =
            [with(91_881 * red), with(-22_554 * blue - 46_802 * red), with(116_130 * blue)];
    }
}
