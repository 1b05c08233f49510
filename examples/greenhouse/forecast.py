"""The forecast job in Python. Its output equals that of forecast.go."""

import json
import os
from pathlib import Path

YIELD_GRAMS_PER_MOLE = 7
OPTIMAL_TEMPERATURE_C = 22
TEMPERATURE_TOLERANCE_C = 15
SECONDS_PER_DAY = 86_400

Climate = dict[str, float]


def round_to_hundredths(value: float) -> float:
    """Round value to two decimal digits, half to even."""
    return round(value * 100) / 100


def compute_mean(climates: list[Climate], field: str) -> float:
    """Return the rounded mean of field over climates."""
    # The rounding error of sum() depends on the Python version.
    total = 0.0
    for climate in climates:
        total += climate[field]
    return round_to_hundredths(total / len(climates))


def build_forecast(input_directory: Path, site: str, day: str) -> dict[str, object]:
    """Compute the forecast of day from the 24 rollups in input_directory."""
    rollup_directory = input_directory / site / "rollup"
    climates: list[Climate] = [
        json.loads((rollup_directory / f"{day}T{hour:02}").read_bytes())["mean"]
        for hour in range(24)
    ]
    temperature_c = compute_mean(climates, "temperature_c")
    light_integral = compute_mean(climates, "light_umol_m2_s") * SECONDS_PER_DAY / 1e6
    deviation_c = abs(temperature_c - OPTIMAL_TEMPERATURE_C)
    temperature_factor = max(0, 1 - deviation_c / TEMPERATURE_TOLERANCE_C)
    yield_grams = YIELD_GRAMS_PER_MOLE * light_integral * temperature_factor
    return {
        "site": site,
        "day": day,
        "mean_temperature_c": temperature_c,
        "light_mol_m2": round_to_hundredths(light_integral),
        "yield_g_m2": round_to_hundredths(yield_grams),
    }


def main() -> None:
    """Build the partition that the worker's environment describes."""
    forecast = build_forecast(
        Path(os.environ["REALMLOG_INPUT_DIR"]),
        os.environ["REALMLOG_REALM"],
        os.environ["REALMLOG_PARAM_DAY"],
    )
    content = json.dumps(forecast, separators=(",", ":")) + "\n"
    Path(os.environ["REALMLOG_OUTPUT"]).write_text(content, encoding="utf-8")
    print("computed", os.environ["REALMLOG_PARTITION"])


if __name__ == "__main__":
    main()
