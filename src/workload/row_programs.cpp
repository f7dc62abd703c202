#include "workload/row_programs.h"

#include <functional>
#include <map>

#include "base/error.h"
#include "workload/generators/popularity.h"

namespace ff {
namespace {

using BatchSource = std::function<RowBatch()>;

// Ranks, scattered over the table as hashed ids are.
class Ranking {
 public:
  explicit Ranking(const RowProgram& program) : skew_(program.skew) {
    Random random(program.seed);
    by_rank_ = shuffled_ids(program.rows, random);
  }

  // One of `count` rows, of which the one at `first` is the most popular.
  std::uint64_t draw(Random& random, std::uint64_t first, std::uint64_t count) const {
    return by_rank_[(first + zipf_rank(count, skew_, random)) % by_rank_.size()];
  }
  std::uint64_t draw(Random& random) const { return draw(random, 0, by_rank_.size()); }

  // A vertex has from 2 to 64 edges, which lead to popular vertices and never change.
  std::uint64_t neighbour(std::uint64_t vertex, Random& random) const {
    const std::uint64_t degree = std::uint64_t{2} << mix(vertex) % 6;
    Random edge(vertex * 64 + random.below(degree));
    return draw(edge);
  }

 private:
  double skew_;
  Ids by_rank_;
};

BatchSource serve(const RowProgram& program, const Ranking& ranking, Random& random) {
  constexpr std::uint64_t kReadsPerNewcomer = 4096;
  return [&, reads = std::uint64_t{0}]() mutable {
    RowBatch batch(program.batch);
    for (std::uint64_t& row : batch) {
      const std::uint64_t newcomers = reads++ / kReadsPerNewcomer % program.rows;
      row = ranking.draw(random, program.rows - newcomers, program.rows);
    }
    return batch;
  };
}

BatchSource train(const RowProgram& program, const Ranking& ranking, Random& random) {
  constexpr std::uint64_t kFeatures = 8;
  constexpr std::uint64_t kEpochs = 2;
  const std::uint64_t samples = program.reads / kFeatures / kEpochs + 1;
  return [&, samples, order = Ids(), reads = std::uint64_t{0}]() mutable {
    RowBatch batch(program.batch);
    for (std::uint64_t& row : batch) {
      if (reads % (samples * kFeatures) == 0) order = shuffled_ids(samples, random);
      const std::uint64_t feature = reads % kFeatures;
      Random value(program.seed + order[reads++ / kFeatures % samples] * kFeatures + feature);
      const std::uint64_t size = program.rows >> (feature + 1);  // Each half of the one before.
      row = ranking.draw(value, size, std::max<std::uint64_t>(size, 1));
    }
    return batch;
  };
}

BatchSource sample(const RowProgram& program, const Ranking& ranking, Random& random) {
  static constexpr std::array<std::size_t, 2> kFanOuts{10, 5};
  return [&, frontier = RowBatch(), hop = kFanOuts.size()]() mutable {
    RowBatch batch;
    if (hop == kFanOuts.size()) {
      batch.resize(std::max<std::size_t>(program.batch / kFanOuts[0] / kFanOuts[1], 1));
      for (std::uint64_t& seed : batch) seed = random.below(program.rows);
      hop = 0;
    } else {
      for (const std::uint64_t vertex : frontier) {
        for (std::size_t i = 0; i < kFanOuts[hop]; ++i) {
          batch.push_back(ranking.neighbour(vertex, random));
        }
      }
      ++hop;
    }
    return frontier = batch;
  };
}

BatchSource walk(const RowProgram& program, const Ranking& ranking, Random& random) {
  constexpr double kRestartChance = 0.05;
  RowBatch starts(program.batch);
  for (std::uint64_t& vertex : starts) vertex = random.below(program.rows);
  return [&, walkers = starts]() mutable {
    for (std::uint64_t& vertex : walkers) {
      vertex = random.chance(kRestartChance) ? random.below(program.rows)
                                             : ranking.neighbour(vertex, random);
    }
    return walkers;
  };
}

BatchSource scan(const RowProgram& program, const Ranking& /*ranking*/, Random& /*random*/) {
  return [&, reads = std::uint64_t{0}]() mutable {
    RowBatch batch(program.batch);
    for (std::uint64_t& row : batch) row = reads++ % program.rows;
    return batch;
  };
}

}  // namespace

std::vector<RowBatch> row_batches(const RowProgram& program) {
  static const std::map<std::string, decltype(&serve)> kPrograms{
      {"serve", serve}, {"train", train}, {"sample", sample}, {"walk", walk}, {"scan", scan}};
  const auto found = kPrograms.find(program.name);
  if (found == kPrograms.end()) {
    fail(FF_INVALID, "no row program is called '{}': use serve, train, sample, walk or scan",
         program.name);
  }
  if (program.rows == 0 || program.batch == 0 || program.skew < 0 || program.skew == 1) {
    fail(FF_INVALID, "a row program needs rows, a batch, and a skew of 0 or more that is not 1");
  }
  const Ranking ranking(program);
  Random random(program.seed + 1 + program.query_seed);
  const BatchSource next = found->second(program, ranking, random);
  std::vector<RowBatch> batches;
  for (std::uint64_t reads = 0; reads < program.reads; reads += batches.back().size()) {
    batches.push_back(next());
  }
  return batches;
}

}  // namespace ff
