"""The simulator's map of sites, as in harness/sim/geography.cpp, so that its times can be compared with real ones."""
import itertools
import math

REGIONS = ((0, 0), (0.28, 0.08), (0.45, -0.35), (0.7, 0.25), (1, 0))
REGION_RADIUS, GOLDEN_ANGLE = 0.08, 2.39996


def distances(sites: int) -> dict[tuple[int, int], float]:
    """Between each pair of sites, as a share of the longest. The coordinators are in the first."""
    def place(site: int) -> tuple[float, float]:
        (x, y), radius = REGIONS[site % len(REGIONS)], REGION_RADIUS * math.sqrt(site / sites)
        return x + radius * math.cos(site * GOLDEN_ANGLE), y + radius * math.sin(site * GOLDEN_ANGLE)

    lengths = {(one, other): math.dist(place(one), place(other)) for one, other in itertools.combinations(range(sites), 2)}
    return {pair: length / max(lengths.values()) for pair, length in lengths.items()}
