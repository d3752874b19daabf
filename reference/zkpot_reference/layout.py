"""The widths of the integer model and the layout of the digit table (sections 3 and 4)."""

from dataclasses import dataclass

from .errors import check_range
from .shapes import Architecture

LANE_COUNT = 16
LANE_VARIABLE_COUNT = 4
SLOTS_PER_PLANE = 256
ACTIVATION_BITS_BY_HIDDEN_LAYER_COUNT = {0: 0, 1: 18, 2: 24, 3: 32}
WIDE_ACTIVATION_BITS = 38
MAX_COST = 506
ROW_LIMIT_BY_COLUMN_VARIABLE_COUNT = {12: 16, 13: 32, 14: 64, 15: 128, 16: 1536, 17: 3072}
MAX_COLUMN_VARIABLE_COUNT = 18


def compute_ceil_log2(value: int) -> int:
    return (value - 1).bit_length()


def divide_ceil(numerator: int, denominator: int) -> int:
    return -(-numerator // denominator)


@dataclass(frozen=True)
class Layer:
    input_group_count: int  # GI_l
    unit_count: int  # O_l
    output_group_count: int  # GO_l
    weight_digit_count: int  # WD
    weight_offset: int  # WB
    bias_bits: int  # S_l
    bias_digit_count: int  # E_l
    shift: int  # shift_l
    first_weight_slot: int  # wslot_l
    first_bias_slot: int  # bslot_l
    first_plane: int  # plane_l - R

    def get_weight_slot(self, group: int, unit: int, digit: int) -> int:
        weight_index = group * self.unit_count + unit
        return self.first_weight_slot + self.weight_digit_count * weight_index + digit

    def get_bias_slot(self, digit_group: int, unit: int) -> int:
        return self.first_bias_slot + digit_group * self.unit_count + unit


@dataclass(frozen=True)
class Gate:
    """Input group `group` of layer `layer_index` (section 7)."""

    layer_index: int
    group: int
    low_plane: int  # low_t
    sign_plane: int  # sign_t


def build_layers(architecture: Architecture) -> tuple[list[Layer], int]:
    """Returns the layers and the number of model slots, `wslot_L`."""
    hidden_widths, is_wide = architecture.hidden_widths, architecture.input_options.is_wide
    input_bits, weight_digit_count = (26, 8) if is_wide else (13, 4)
    weight_bits = 2 * weight_digit_count - 1
    layers, input_count, slot, plane = [], architecture.feature_count, 0, 0
    cap = ACTIVATION_BITS_BY_HIDDEN_LAYER_COUNT[len(hidden_widths)]
    for index, unit_count in enumerate([*hidden_widths, 1]):
        bias_bits = (input_bits + weight_bits + compute_ceil_log2(input_count)) | 1
        if index == 0 and not architecture.is_format_1():
            cap = WIDE_ACTIVATION_BITS if is_wide else cap + max(0, bias_bits - 25)
        shift = max(0, bias_bits + 1 - cap) if index < len(hidden_widths) else 0
        input_group_count = divide_ceil(input_count, LANE_COUNT)
        layer = Layer(
            input_group_count=input_group_count,
            unit_count=unit_count,
            output_group_count=divide_ceil(unit_count, LANE_COUNT),
            weight_digit_count=weight_digit_count,
            weight_offset=2**weight_bits,
            bias_bits=bias_bits,
            bias_digit_count=(bias_bits + 1) // 2,
            shift=shift,
            first_weight_slot=slot,
            first_bias_slot=slot + weight_digit_count * input_group_count * unit_count,
            first_plane=plane,
        )
        layers.append(layer)
        input_count, input_bits = unit_count, bias_bits + 1 - shift
        slot = layer.first_bias_slot + divide_ceil(layer.bias_digit_count, LANE_COUNT) * unit_count
        plane += layer.output_group_count * (layer.bias_digit_count + 1)
    return layers, slot


def choose_column_variable_count(row_count: int, value_plane_count: int) -> int:
    for count, limit in ROW_LIMIT_BY_COLUMN_VARIABLE_COUNT.items():
        rows_per_plane = divide_ceil(LANE_COUNT * row_count, 2**count)
        if rows_per_plane == 1 or value_plane_count * rows_per_plane <= limit:
            return count
    return MAX_COLUMN_VARIABLE_COUNT


class Layout:
    """Everything that follows from the architecture and the benchmark's row count.

    `table_variable_count` is `cT` in version 3, and `None` in earlier versions.
    """

    def __init__(
        self, architecture: Architecture, row_count: int, table_variable_count: int | None
    ) -> None:
        self.layers, slot_count = build_layers(architecture)
        self.model_plane_count = divide_ceil(slot_count, SLOTS_PER_PLANE)  # R

        output = self.layers[-1]
        logit_plane = self.model_plane_count + output.first_plane
        self.logit_planes = range(
            logit_plane, logit_plane + divide_ceil(output.bias_digit_count + 1, LANE_COUNT)
        )
        self.prediction_plane = logit_plane + output.bias_digit_count // LANE_COUNT  # p*
        self.prediction_lane = output.bias_digit_count % LANE_COUNT  # j*
        self.plane_count = self.logit_planes.stop  # K

        value_planes = range(self.model_plane_count, self.plane_count)
        if not architecture.is_format_1():
            first, input_count = self.layers[0], architecture.feature_count
            digit_count = input_count * first.unit_count * first.weight_digit_count
            cost = len(value_planes) + input_count // 16 + digit_count // 2**14
            check_range("verification cost", cost, 1, MAX_COST)
        self.column_variable_count = choose_column_variable_count(row_count, len(value_planes))  # c
        if table_variable_count is not None:
            rows_per_plane = divide_ceil(LANE_COUNT * row_count, 2**self.column_variable_count)
            value_row_count = len(value_planes) * rows_per_plane
            self.column_variable_count = max(
                self.column_variable_count + (value_row_count > 900) + (value_row_count > 3200),
                table_variable_count,
            )
        self.rows_per_plane = divide_ceil(LANE_COUNT * row_count, 2**self.column_variable_count)
        self.committed_rows = [(plane, 0) for plane in range(self.model_plane_count)] + [
            (plane, index) for plane in value_planes for index in range(self.rows_per_plane)
        ]

        self.sample_variable_count = max(  # n
            compute_ceil_log2(row_count), self.column_variable_count - LANE_VARIABLE_COUNT
        )
        self.plane_variable_count = compute_ceil_log2(self.plane_count)
        self.variable_count = (  # V
            LANE_VARIABLE_COUNT + self.sample_variable_count + self.plane_variable_count
        )

        self.gates = []
        for index, source in enumerate(self.layers[:-1]):
            for group in range(source.output_group_count):
                planes = self.get_hidden_planes(source, group)
                self.gates.append(Gate(index + 1, group, planes[source.shift // 2], planes[-1]))

    def get_hidden_planes(self, layer: Layer, group: int) -> range:
        """Returns the planes of one output group of a hidden layer, in digit order."""
        digit_count = layer.bias_digit_count + 1
        first = self.model_plane_count + layer.first_plane + group * digit_count
        return range(first, first + digit_count)

    def list_row_indexes(self) -> list[int]:
        """Returns each committed row's index in the whole matrix."""
        shift = LANE_VARIABLE_COUNT + self.sample_variable_count - self.column_variable_count
        return [(plane << shift) + index for plane, index in self.committed_rows]

    def split_point(self, point: list[int]) -> tuple[list[int], list[int], list[int]]:
        """Returns the lane, sample and plane coordinates of `point`."""
        end = LANE_VARIABLE_COUNT + self.sample_variable_count
        return point[:LANE_VARIABLE_COUNT], point[LANE_VARIABLE_COUNT:end], point[end:]

    def get_proof_length(self, feature_sum_count: int, hint_length: int, version: int) -> int:
        return 32 * (
            len(self.committed_rows)
            + self.variable_count
            + 3 * len(self.gates)
            + 2 * self.column_variable_count
            + feature_sum_count
            + hint_length
            + 9
            + 7 * (version == 3)
        )
