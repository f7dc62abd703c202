// One hop of a neighbour sample: some of each vertex's edges, and where they lead.
//
// Drawing by weight without replacement means drawing one edge after another, each among those that
// are left. Each vertex has its own dice, so threads and batches make no difference.
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

#include "csr.h"

namespace {

// A slice of vertices draws about this many edges.
constexpr Id kLocalEdges = 1 << 12;
constexpr Id kFarEdges = 1 << 16;
// Reading this many weights in a row costs about as much as one draw through the marks.
constexpr Id kWeightsPerDraw = 16;
// The marks' rounding would show in a smaller share of a vertex's weight.
constexpr double kLeastShare = 1e-9;

// Floyd's algorithm, which costs nothing for the edges that it leaves. It keeps them sorted.
void choose_few(Range edges, std::span<Id> chosen, Dice& dice) {
  Id highest = edges.end - std::ssize(chosen);
  for (auto end = chosen.begin(); end != chosen.end(); ++end, ++highest) {
    const Id drawn = edges.begin + dice.below(highest + 1 - edges.begin);
    if (std::find(chosen.begin(), end, drawn) != end) {
      *end = highest;
      continue;
    }
    auto place = end;
    for (; place != chosen.begin() && place[-1] > drawn; --place) *place = place[-1];
    *place = drawn;
  }
}

// The same, for up to 64 edges, with a bit for each.
void choose_bits(Range edges, std::span<Id> chosen, Dice& dice) {
  std::uint64_t bits = 0;
  for (Id highest = edges.count() - std::ssize(chosen); highest < edges.count(); ++highest) {
    const Id drawn = dice.below(highest + 1);
    bits |= std::uint64_t{1} << ((bits >> drawn & 1) == 0 ? drawn : highest);
  }
  for (Id& edge : chosen) {
    edge = edges.begin + std::countr_zero(bits);
    bits &= bits - 1;
  }
}

// Knuth's selection sampling, which takes a step for each edge.
void choose_many(Range edges, std::span<Id> chosen, Dice& dice) {
  for (Id edge = edges.begin; !chosen.empty(); ++edge) {
    if (dice.below(edges.end - edge) >= std::ssize(chosen)) continue;
    chosen.front() = edge;
    chosen = chosen.subspan(1);
  }
}

void choose_evenly(Range edges, bool replace, std::span<Id> chosen, Dice& dice) {
  constexpr Id kMovesPerDraw = 8;
  const Id count = std::ssize(chosen);
  if (replace) {
    for (Id& edge : chosen) edge = edges.begin + dice.below(edges.count());
  } else if (count == edges.count()) {
    std::iota(chosen.begin(), chosen.end(), edges.begin);
  } else if (edges.count() <= 64) {
    choose_bits(edges, chosen, dice);
  } else if (count / kMovesPerDraw < edges.count() / count) {
    choose_few(edges, chosen, dice);
  } else {
    choose_many(edges, chosen, dice);
  }
}

// Weights were checked when the graph was made. If they have changed since, their sums stay finite.
bool has_weight(double weight) { return weight > 0 && weight <= kMostWeight; }

// One vertex's part of a hop.
struct Choice {
  [[nodiscard]] std::size_t missing() const { return chosen.size() - taken.size(); }

  Range edges;
  std::span<Id> chosen;
  Dice dice;
  std::vector<Draw> taken;  // So far, in rising order.
};

void draw_with_replacement(Csr& csr, std::span<Choice> choices) {
  if (choices.empty()) return;
  std::vector<Draw> draws;
  Id* next = choices.front().chosen.data();
  const auto settle = [&] {
    csr.draw_by_weight(draws, Csr::Wanted::kEdges);
    for (const Draw& draw : draws) *next++ = draw.edge;
    draws.clear();
  };
  for (Choice& choice : choices) {
    for (std::size_t i = 0; i < choice.chosen.size(); ++i) {
      draws.push_back({choice.edges, choice.dice.unit()});
      if (draws.size() == kFarEdges) settle();
    }
  }
  settle();
}

// Aims a draw at the edges that aren't taken for each one that is missing, unless they weigh too
// little.
bool aim_between_taken(Choice& choice, std::vector<Draw>& draws) {
  std::vector<double> free_before;  // Each taken edge.
  double left = 0;
  double end = 0;
  for (const Draw& taken : choice.taken) {
    free_before.push_back(left += std::max(taken.from - end, 0.0));
    end = taken.to;
  }
  if (left += 1 - end; !(left > kLeastShare)) return false;
  for (std::size_t i = 0; i < choice.missing(); ++i) {
    double point = choice.dice.unit() * left;
    const auto passed = std::ranges::upper_bound(free_before, point) - free_before.begin();
    if (passed > 0) point += choice.taken[passed - 1].to - free_before[passed - 1];
    draws.push_back({choice.edges, std::min(point, std::nextafter(1.0, 0))});
  }
  return true;
}

// For long lists. Each round draws what is missing and drops the repeats. Those that this can't
// finish are added to `unfinished`.
void draw_through_marks(Csr& csr, std::vector<Choice*> open, std::vector<Choice*>& unfinished) {
  for (std::vector<Draw> draws; !open.empty(); draws.clear()) {
    std::erase_if(open, [&](Choice* choice) {
      if (aim_between_taken(*choice, draws)) return false;
      unfinished.push_back(choice);
      return true;
    });
    csr.draw_by_weight(draws, Csr::Wanted::kEdgesAndPlaces);
    auto next = draws.begin();
    std::erase_if(open, [&](Choice* choice) {
      auto& taken = choice->taken;
      const std::size_t had = taken.size();
      for (const auto end = next + choice->missing(); next != end; ++next) {
        if (next->edge != kNoEdge) taken.push_back(*next);
      }
      std::ranges::sort(taken, {}, &Draw::edge);
      taken.erase(std::ranges::unique(taken, {}, &Draw::edge).begin(), taken.end());
      std::ranges::transform(taken, choice->chosen.begin(), &Draw::edge);
      if (taken.size() == had) unfinished.push_back(choice);
      return taken.size() == had || choice->missing() == 0;
    });
  }
}

// For a list that fits in one part. It draws among all, until repeats make it worth summing anew.
void draw_from_short(Choice& choice, std::span<const double> weights) {
  std::array<double, Column::kPartValues> left;
  std::array<double, Column::kPartValues> sums;
  const std::size_t count = weights.size();
  std::ranges::copy(weights, left.begin());
  auto missing =
      std::min<std::size_t>(choice.chosen.size(), std::ranges::count_if(weights, has_weight));
  if (missing == count)
    return std::iota(choice.chosen.begin(), choice.chosen.end(), choice.edges.begin);
  for (double total = 0, taken = 0; missing > 0;) {
    if (!(2 * taken < total)) {
      total = taken = 0;
      for (std::size_t i = 0; i < count; ++i) sums[i] = total += has_weight(left[i]) ? left[i] : 0;
    }
    const double point = part_of(total, choice.dice.unit());
    std::size_t at = 0;
    for (std::size_t size = count; size > 1; size -= size / 2) {
      at += sums[at + size / 2 - 1] <= point ? size / 2 : 0;
    }
    missing -= has_weight(left[at]) ? 1 : 0;
    taken += std::exchange(left[at], 0);
  }
  auto end = choice.chosen.begin();
  for (std::size_t i = 0; i < count && end != choice.chosen.end(); ++i) {
    *end = choice.edges.begin + i;
    end += static_cast<int>(has_weight(weights[i])) & static_cast<int>(left[i] == 0);
  }
  std::fill(end, choice.chosen.end(), kNoEdge);
}

// Efraimidis and Spirakis (2006): give each edge an exponential time over its weight, and take the
// earliest. It reads every weight of the list, but keeps only as many times as edges are missing.
class Race {
 public:
  void enter(Choice& choice, Id edge, std::span<const double> weights) {
    const bool takes_all = std::ssize(choice.chosen) == choice.edges.count();
    for (const double weight : weights) {
      const Id entrant = edge++;
      if (!has_weight(weight) || std::ranges::binary_search(choice.taken, entrant, {}, &Draw::edge))
        continue;
      const double luck = takes_all ? 0 : choice.dice.unit();
      if (luck > limit_ * weight) continue;  // The logarithm below is at least `luck`.
      times_.emplace_back(takes_all ? 0 : -std::log(1 - luck) / Time{weight}, entrant);
      if (times_.size() > 2 * choice.missing()) keep_earliest(choice.missing());
    }
    if (edge == choice.edges.end) finish(choice);
  }

 private:
  using Time = long double;  // That of a tiny weight is beyond a double.

  void keep_earliest(std::size_t count) {
    if (times_.size() <= count) return;
    std::ranges::nth_element(times_, times_.begin() + count);
    limit_ = times_[count].first;
    times_.resize(count);
  }

  void finish(Choice& choice) {
    keep_earliest(choice.missing());
    auto end = choice.chosen.begin() + choice.taken.size();
    for (const auto& [time, edge] : times_) *end++ = edge;
    std::sort(choice.chosen.begin(), end);
    std::fill(end, choice.chosen.end(), kNoEdge);
    times_.clear();
    limit_ = INFINITY;
  }

  std::vector<std::pair<Time, Id>> times_;
  Time limit_ = INFINITY;
};

void draw_without_replacement(Csr& csr, std::span<Choice> choices) {
  std::vector<Choice*> long_lists;
  std::vector<Choice*> racing;
  for (Choice& choice : choices) {
    const bool is_long = choice.edges.count() / kWeightsPerDraw > std::ssize(choice.chosen);
    (is_long ? long_lists : racing).push_back(&choice);
  }
  draw_through_marks(csr, std::move(long_lists), racing);
  std::vector<Range> lists(racing.size());
  std::ranges::transform(racing, lists.begin(), &Choice::edges);
  Race race;
  csr.weights.read<double>(lists, [&](std::size_t i, Id first, std::span<const double> weights) {
    Choice& choice = *racing[i];
    const bool is_whole = std::ssize(weights) == choice.edges.count() && choice.taken.empty();
    is_whole ? draw_from_short(choice, weights) : race.enter(choice, first, weights);
  });
}

}  // namespace

// Vertex i has `lists[i]`, and its draws go from offsets[i] up to offsets[i + 1] of the last three.
// Their origin is `first_origin` + i. Where too few of its edges have weight, the rest are kNoEdge.
extern "C" FF_API void graph_draw(const Graph* graph, const Range* lists, const Id* offsets,
                                  Id count, bool replace, bool by_weight, std::uint64_t seed,
                                  Id first_origin, Id* origins, Id* edges, Id* targets) {
  LongCall::run(graph->options, [&](LongCall& call) {
    const Id edges_at_once = graph->indices.data != nullptr ? kLocalEdges : kFarEdges;
    const Id most = edges_at_once / (offsets[count] / (count + 1) + 1) + 1;
    in_slices(*graph, call, count, most, [&](Csr& csr, Range slice) {
      std::vector<Choice> choices;
      for (Id i = slice.begin; i < slice.end; ++i) {
        const std::span chosen(edges + offsets[i], edges + offsets[i + 1]);
        if (chosen.empty()) continue;
        std::fill_n(origins + offsets[i], chosen.size(), first_origin + i);
        Dice dice(seed, i);
        by_weight ? choices.push_back({lists[i], chosen, dice})
                  : choose_evenly(lists[i], replace, chosen, dice);
      }
      if (by_weight) (replace ? draw_with_replacement : draw_without_replacement)(csr, choices);
      for (Id at = offsets[slice.begin], end = offsets[slice.end]; at < end; at += 2 * kFarEdges) {
        csr.follow(std::span<const Id>(edges + at, std::min(end - at, 2 * kFarEdges)),
                   targets + at);
      }
    });
  });
}
