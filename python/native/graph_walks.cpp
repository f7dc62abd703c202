// Random walks: uniform, weighted and node2vec's.
//
// A thread moves thousands of walkers together, so each read is a batch. A step is a series of
// trials. Each proposes an edge by weight and accepts it by node2vec's bias, as in KnightKing (SOSP
// 2019), so its cost doesn't grow with the degree. A walker that has failed as many times as it has
// edges goes through them all instead, which bounds the cost of an extreme p or q. Both ways are
// exact. A trial's dice depend only on its walker, step and number, and the first success counts,
// so it makes no difference how many trials a round holds.
//
// A small p would make every other edge unlikely to be accepted. With `folds_returns` the others
// are accepted as if p were no lower than they need, and the rest of the chance of going back is
// worked out for each step, and drawn directly.
//
// If only the weights are far, and have a sketch, few trials need the network. A walker that meets
// one is parked, and tries it again once enough have been to share a round trip.
#include <utility>

#include "csr.h"

namespace {

// Enough to hide the wait for memory, and few enough to stay in the core's cache.
constexpr Id kLocalWalkers = 1024;
// Enough to hide a round trip.
constexpr Id kFarWalkers = 16384;
constexpr Id kMostParked = 4096;
constexpr Id kLeastWalkersPerThread = 64;
constexpr Id kMostTrialsPerRound = 1 << 16;
constexpr Id kLeastProposals = 8;

struct Walks {
  const Id* starts;
  Id count;
  Id steps;
  double p;
  double q;
  bool folds_returns;
  std::uint64_t seed;
  Id* rows;
};

struct Walker {
  // Before it goes through its edges one by one.
  [[nodiscard]] Id proposals() const { return std::max(kLeastProposals, edges.count()); }

  std::uint64_t seed;
  Id* place;  // Of its vertex, in its row.
  Id steps_left;
  Id vertex;
  Id previous = -1;
  Range edges{};
  Range previous_edges{};
  Id trials = 0;           // In this step.
  double return_odds = 0;  // Of going back directly, against making a proposal.
  bool returns = false;    // Unless one of this round's earlier trials succeeds.
  bool is_parked = false;
  // Of the edges that it has gone through: their weight, and where a draw among them leads.
  long double weight_seen = 0;  // A weight times a bias may be beyond a double.
  Id favourite = -1;
};

struct Trial {
  Id walker;
  Id number;
  double luck;        // From 0 to 1, and lower is better.
  double weight = 1;  // Only of an edge that is gone through.
  double bias = 1;
};

class Crowd {
 public:
  Crowd(const Graph& graph, LongCall& call, const Walks& walks)
      : csr_(graph, call), walks_(walks), is_biased_(walks.p != 1 || walks.q != 1) {
    const double most = std::max({walks.folds_returns ? 0 : 1 / walks.p, 1.0, 1 / walks.q});
    back_ = 1 / walks.p / most;
    near_ = 1 / most;
    away_ = 1 / walks.q / most;
  }

  // Takes walkers from `next` as its own finish, until there are none.
  void run(std::atomic<Id>& next, Id share) {
    const bool parks = csr_.has_local_lists() && csr_.has_sketch() && !walks_.folds_returns;
    const bool is_local = csr_.has_local_lists() && (csr_.has_local_weights() || parks);
    const Id room = std::min(share, is_local ? kLocalWalkers : kFarWalkers);
    for (;;) {
      const Id wanted = room - std::ssize(walkers_);
      const Id first = wanted > 0 ? next.fetch_add(wanted) : 0;
      for (Id i = first; i < std::min(first + wanted, walks_.count); ++i) admit(i);
      if (!walkers_.empty()) {
        play_round(/*reads_weights=*/!parks);
      } else if (parked_.empty()) {
        return;
      }
      if (!parked_.empty() && (walkers_.empty() || std::ssize(parked_) >= kMostParked)) unpark();
    }
  }

 private:
  void play_round(bool reads_weights) {
    reads_weights_ = reads_weights;
    find_edges();
    is_biased_ ? try_steps() : take_steps();
    std::erase_if(walkers_, [&](const Walker& walker) {
      if (walker.is_parked) parked_.push_back(walker);
      return walker.steps_left == 0 || walker.is_parked;
    });
  }

  void unpark() {
    std::vector<Walker> others = std::exchange(walkers_, std::exchange(parked_, {}));
    for (Walker& walker : walkers_) walker.is_parked = false;
    play_round(/*reads_weights=*/true);
    walkers_.insert(walkers_.end(), others.begin(), others.end());
  }

  void admit(Id i) {
    Id* row = walks_.rows + i * (1 + walks_.steps);
    *row = walks_.starts[i];
    walkers_.push_back({Dice(walks_.seed, i).next(), row, walks_.steps, *row});
  }

  static void move(Walker& walker, Id target) {
    walker.previous = std::exchange(walker.vertex, target);
    walker.previous_edges = walker.edges;
    walker.trials = 0;
    walker.weight_seen = walker.return_odds = 0;
    walker.returns = false;
    *++walker.place = target;
    --walker.steps_left;
  }

  // For a trial that has no edge. That is a dead end, unless only its weights can tell.
  void stop(Walker& walker, Id trial) const {
    if (reads_weights_ || walker.edges.count() == 0) return stay(walker);
    walker.is_parked = true;
    walker.trials = trial;
  }

  static void stay(Walker& walker) {
    std::fill_n(walker.place + 1, std::exchange(walker.steps_left, 0), walker.vertex);
  }

  static Dice dice_of(const Walker& walker, Id trial) {
    return {walker.seed + ff::mix(walker.steps_left), static_cast<std::uint64_t>(trial)};
  }

  // Of those that have just arrived.
  void find_edges() {
    ids_.clear();
    for (const Walker& walker : walkers_) {
      if (walker.trials == 0) ids_.push_back(walker.vertex);
    }
    lists_.resize(ids_.size());
    csr_.find_edges(ids_, lists_.data());
    for (auto found = lists_.begin(); Walker & walker : walkers_) {
      if (walker.trials == 0) walker.edges = *found++;
    }
    edges_.clear();
    draws_.clear();
    drawn_for_.clear();
  }

  // Adds one edge to `edges_`, or kNoEdge at a dead end. `follow` completes it.
  void propose(Range among, Dice& dice) {
    if (among.count() == 0) return edges_.push_back(kNoEdge);
    if (!csr_.is_weighted()) return edges_.push_back(among.begin + dice.below(among.count()));
    drawn_for_.push_back(edges_.size());
    draws_.push_back({among, dice.unit()});
    edges_.push_back(kNoEdge);
  }

  // Puts the target of each of `edges_` in `ids_`.
  void follow() {
    using enum Csr::Wanted;
    if (!draws_.empty()) csr_.draw_by_weight(draws_, reads_weights_ ? kEdges : kSketchedEdges);
    for (std::size_t i = 0; i < draws_.size(); ++i) edges_[drawn_for_[i]] = draws_[i].edge;
    ids_.resize(edges_.size());
    csr_.follow(edges_, ids_.data());
  }

  // With no bias, the first trial always succeeds.
  void take_steps() {
    for (const Walker& walker : walkers_) {
      Dice dice = dice_of(walker, 0);
      propose(walker.edges, dice);
    }
    follow();
    for (std::size_t i = 0; i < walkers_.size(); ++i) {
      edges_[i] == kNoEdge ? stop(walkers_[i], 0) : move(walkers_[i], ids_[i]);
    }
  }

  void try_steps() {
    if (walks_.folds_returns) find_return_odds();
    plan_trials();
    follow();
    weigh_trials();
    find_biases();
    for (std::size_t i = 0; i < trials_.size(); ++i) {
      Walker& walker = walkers_[trials_[i].walker];
      if (walker.trials == 0 || walker.is_parked) continue;  // It has moved, or waits.
      edges_[i] == kNoEdge ? stop(walker, trials_[i].number) : judge(walker, trials_[i], ids_[i]);
    }
    for (Walker& walker : walkers_) {
      if (walker.returns && walker.steps_left > 0) move(walker, walker.previous);
    }
  }

  void find_return_odds() {
    const auto has_choice = [](const Walker& walker) {
      return walker.trials == 0 && walker.previous >= 0 && walker.edges.count() > 1;
    };
    shares_.clear();
    for (const Walker& walker : walkers_) {
      if (has_choice(walker)) shares_.push_back({walker.edges, walker.previous});
    }
    csr_.find_shares(shares_);
    for (auto found = shares_.begin(); Walker & walker : walkers_) {
      if (has_choice(walker)) walker.return_odds = found++->share * (back_ - 1);
    }
  }

  // The more a walker has failed, the more it tries at once, so that few rounds are needed.
  void plan_trials() {
    trials_.clear();
    const Id most = kMostTrialsPerRound / std::ssize(walkers_);
    for (Id i = 0; i < std::ssize(walkers_); ++i) {
      Walker& walker = walkers_[i];
      const Id proposals = walker.proposals();
      const Id end = std::min(walker.trials + std::min(1 + walker.trials / 2, most),
                              proposals + walker.edges.count());
      for (; walker.trials < end; ++walker.trials) {
        Dice dice = dice_of(walker, walker.trials);
        if (walker.trials < proposals) {
          walker.returns = dice.unit() * (1 + walker.return_odds) > 1;
          if (walker.returns) break;
          propose(walker.edges, dice);
        } else {
          edges_.push_back(reads_weights_ ? walker.edges.begin + walker.trials - proposals
                                          : kNoEdge);
        }
        trials_.push_back({i, walker.trials, dice.unit()});
      }
    }
  }

  [[nodiscard]] bool is_proposal(const Trial& trial) const {
    return trial.number < walkers_[trial.walker].proposals();
  }

  void weigh_trials() {
    if (!csr_.is_weighted() || !reads_weights_) return;
    weighed_.clear();
    asked_.clear();
    for (std::size_t i = 0; i < trials_.size(); ++i) {
      if (is_proposal(trials_[i])) continue;
      weighed_.push_back({edges_[i], edges_[i] + 1});
      asked_.push_back(&trials_[i]);
    }
    csr_.weights.read<double>(weighed_,
                              [&](std::size_t i, Id /*edge*/, std::span<const double> weight) {
                                asked_[i]->weight = weight[0];
                              });
  }

  // A proposal whose luck is below or above both `near_` and `away_` needs no search.
  void find_biases() {
    searches_.clear();
    asked_.clear();
    for (std::size_t i = 0; i < trials_.size(); ++i) {
      if (edges_[i] == kNoEdge) continue;
      Trial& trial = trials_[i];
      const Walker& walker = walkers_[trial.walker];
      const Id to = ids_[i];
      if (walker.previous < 0 || walker.edges.count() == 1) continue;
      trial.bias = to == walker.previous ? back_ : away_;
      const bool is_open =
          is_proposal(trial) ? (trial.luck < near_) != (trial.luck < away_) : near_ != away_;
      if (to == walker.previous || !is_open) continue;
      searches_.push_back(csr_.search_for(to, walker.previous_edges));
      asked_.push_back(&trial);
    }
    csr_.look_up(searches_);
    for (std::size_t i = 0; i < searches_.size(); ++i) {
      if (Csr::has_found(searches_[i])) asked_[i]->bias = near_;
    }
  }

  static void judge(Walker& walker, const Trial& trial, Id target) {
    const Id seen = trial.number + 1 - walker.proposals();
    if (seen <= 0) {
      if (trial.luck < trial.bias) move(walker, target);
      return;
    }
    const auto weight = static_cast<long double>(trial.weight) * trial.bias;
    walker.weight_seen += weight;
    if (weight > 0 && trial.luck * walker.weight_seen <= weight) walker.favourite = target;
    if (seen < walker.edges.count()) return;
    walker.weight_seen > 0 ? move(walker, walker.favourite) : stay(walker);
  }

  Csr csr_;
  const Walks walks_;
  const bool is_biased_;
  // The chances of accepting a step to the previous vertex, to a neighbour of it, and elsewhere.
  double back_;
  double near_;
  double away_;
  std::vector<Walker> walkers_;
  std::vector<Walker> parked_;
  // The rest last for one round.
  bool reads_weights_ = true;
  std::vector<Share> shares_;
  std::vector<Trial> trials_;
  std::vector<Range> lists_;
  std::vector<Id> edges_;
  std::vector<Id> ids_;
  std::vector<Draw> draws_;
  std::vector<std::size_t> drawn_for_;
  std::vector<Range> weighed_;
  std::vector<Search> searches_;
  std::vector<Trial*> asked_;
};

}  // namespace

// There is at least one step.
extern "C" FF_API void graph_walk(const Graph* graph, const Id* starts, Id count, Id steps,
                                  double p, double q, bool folds_returns, std::uint64_t seed,
                                  Id* rows) {
  const Walks walks{starts, count, steps, p, q, folds_returns, seed, rows};
  LongCall::run(graph->options, [&](LongCall& call) {
    const Id share = std::max(count / call.threads() + 1, kLeastWalkersPerThread);
    std::atomic<Id> next = 0;
    call.on_threads((count + share - 1) / share,
                    [&] { Crowd(*graph, call, walks).run(next, share); });
  });
}
