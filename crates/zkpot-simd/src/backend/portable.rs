//! The portable backend: one lane at a time, with 64-by-64-bit multiplications.

use std::ops::{Add, BitAnd, BitOr, Shl, Shr, Sub};

use super::{
    GROUP_ORDER, LANE_COUNT, LaneMask, Lanes, MONTGOMERY_FACTOR, SCALAR_LIMB_MASK, Word,
    build_array,
};

#[derive(Clone, Copy)]
pub(crate) struct PortableWord([u64; LANE_COUNT]);

macro_rules! map_lanes {
    (|$lane:ident| $element:expr) => {
        PortableWord(build_array!(LANE_COUNT, |$lane| $element))
    };
}

macro_rules! implement_operator {
    ($name:ident<$operand:ty>, $method:ident, |$value:ident, $other:ident, $lane:ident| $element:expr) => {
        impl $name<$operand> for PortableWord {
            type Output = Self;

            #[inline(always)]
            fn $method(self, $other: $operand) -> Self {
                let $value = self.0;
                map_lanes!(|$lane| $element)
            }
        }
    };
}
implement_operator!(Add<Self>, add, |value, other, lane| value[lane] + other.0[lane]);
implement_operator!(Sub<Self>, sub, |value, other, lane| value[lane] - other.0[lane]);
implement_operator!(BitAnd<Self>, bitand, |value, other, lane| value[lane] & other.0[lane]);
implement_operator!(BitOr<Self>, bitor, |value, other, lane| value[lane] | other.0[lane]);
implement_operator!(Shl<u32>, shl, |value, bit_count, lane| value[lane] << bit_count);
implement_operator!(Shr<u32>, shr, |value, bit_count, lane| value[lane] >> bit_count);

#[inline(always)]
fn extract_lane<const N: usize>(words: &[PortableWord; N], lane: usize) -> [u64; N] {
    build_array!(N, |i| words[i].0[lane])
}

/// Builds `N` words from the `N` limbs that `compute_limbs` returns for each lane.
#[inline(always)]
fn collect_lanes<const N: usize>(compute_limbs: impl Fn(usize) -> [u64; N]) -> [PortableWord; N] {
    let mut words = [PortableWord::splat(0); N];
    for lane in 0..LANE_COUNT {
        for (word, limb) in words.iter_mut().zip(compute_limbs(lane)) {
            word.0[lane] = limb;
        }
    }
    words
}

#[inline(always)]
fn multiply_wide(left: u64, right: u64) -> u128 {
    u128::from(left) * u128::from(right)
}

/// Moves the bits above the radix 2^51 of each column into the next limb, using 2^255 = 19.
#[inline(always)]
fn split_columns(columns: [u128; 5]) -> [u64; 5] {
    build_array!(5, |i| {
        let carry = (columns[(i + 4) % 5] >> 51) as u64;
        (columns[i] as u64 & ((1 << 51) - 1)) + if i == 0 { 19 * carry } else { carry }
    })
}

/// Returns the columns of a product in radix 2^52.
#[inline(always)]
fn multiply_limbs<const N: usize>(left: [u64; 5], right: [u64; N]) -> [u64; 10] {
    let mut columns = [0; 10];
    for k in 0..4 + N {
        let mut sum = 0;
        for (j, &factor) in right.iter().enumerate() {
            if j <= k && k - j < 5 {
                sum += multiply_wide(left[k - j], factor);
            }
        }
        columns[k] += sum as u64 & SCALAR_LIMB_MASK;
        columns[k + 1] = (sum >> 52) as u64;
    }
    columns
}

impl Word for PortableWord {
    #[inline(always)]
    fn run<R>(kernel: impl FnOnce() -> R) -> R {
        kernel()
    }

    #[inline(always)]
    fn splat(value: u64) -> Self {
        Self([value; LANE_COUNT])
    }

    #[inline(always)]
    fn load(lanes: &Lanes) -> Self {
        Self(lanes.0)
    }

    #[inline(always)]
    fn to_lanes(self) -> Lanes {
        Lanes(self.0)
    }

    #[inline(always)]
    fn blend(self, mask: LaneMask, other: Self) -> Self {
        let selector = map_lanes!(|lane| u64::from(mask >> lane & 1).wrapping_neg());
        map_lanes!(|lane| self.0[lane] ^ ((self.0[lane] ^ other.0[lane]) & selector.0[lane]))
    }

    #[inline(always)]
    fn add_small_product(self, left: Self, right: Self) -> Self {
        map_lanes!(|lane| self.0[lane] + left.0[lane] * right.0[lane])
    }

    #[inline(always)]
    fn transpose(rows: [Self; LANE_COUNT]) -> [Self; LANE_COUNT] {
        build_array!(LANE_COUNT, |lane| Self(extract_lane(&rows, lane)))
    }

    #[inline(always)]
    fn deinterleave(self, other: Self) -> (Self, Self) {
        let lanes = [self.0, other.0];
        let lanes = lanes.as_flattened();
        (map_lanes!(|lane| lanes[2 * lane]), map_lanes!(|lane| lanes[2 * lane + 1]))
    }

    #[inline(always)]
    fn prefetch(_: &Lanes) {}

    #[inline(never)]
    fn multiply_coordinates(left: [Self; 5], right: [Self; 5]) -> [Self; 5] {
        collect_lanes(|lane| {
            let (left, right) = (extract_lane(&left, lane), extract_lane(&right, lane));
            let mut columns = [0; 5];
            for (k, column) in columns.iter_mut().enumerate() {
                for i in 0..5 {
                    let factor = if i <= k { right[k - i] } else { 19 * right[k + 5 - i] };
                    *column += multiply_wide(left[i], factor);
                }
            }
            split_columns(columns)
        })
    }

    #[inline(never)]
    fn square_coordinate(value: [Self; 5]) -> [Self; 5] {
        collect_lanes(|lane| {
            let [a, b, c, d, e] = extract_lane(&value, lane);
            let sum_products = |factors: [(u64, u64); 3]| {
                factors.into_iter().map(|(left, right)| multiply_wide(left, right)).sum()
            };
            split_columns([
                sum_products([(a, a), (2 * b, 19 * e), (2 * c, 19 * d)]),
                sum_products([(2 * a, b), (2 * c, 19 * e), (d, 19 * d)]),
                sum_products([(2 * a, c), (b, b), (2 * d, 19 * e)]),
                sum_products([(2 * a, d), (2 * b, c), (e, 19 * e)]),
                sum_products([(2 * a, e), (2 * b, d), (c, c)]),
            ])
        })
    }

    #[inline(never)]
    fn accumulate_product<const N: usize>(
        columns: &mut [Self; 10],
        left: [Self; 5],
        right: [Self; N],
    ) {
        for lane in 0..LANE_COUNT {
            let product = multiply_limbs(extract_lane(&left, lane), extract_lane(&right, lane));
            for (column, limb) in columns.iter_mut().zip(product) {
                column.0[lane] += limb;
            }
        }
    }

    #[inline(never)]
    fn square_scalar(value: [Self; 5]) -> [Self; 10] {
        collect_lanes(|lane| multiply_limbs(extract_lane(&value, lane), extract_lane(&value, lane)))
    }

    #[inline(never)]
    fn reduce_scalar(columns: [Self; 10]) -> [Self; 5] {
        collect_lanes(|lane| {
            let mut columns = extract_lane(&columns, lane).map(u128::from);
            for i in 0..5 {
                let factor = (columns[i] as u64).wrapping_mul(MONTGOMERY_FACTOR) & SCALAR_LIMB_MASK;
                for j in 0..5 {
                    columns[i + j] += multiply_wide(factor, GROUP_ORDER[j]);
                }
                columns[i + 1] += columns[i] >> 52;
            }
            for i in 5..9 {
                columns[i + 1] += columns[i] >> 52;
                columns[i] &= u128::from(SCALAR_LIMB_MASK);
            }
            build_array!(5, |i| columns[i + 5] as u64)
        })
    }
}
