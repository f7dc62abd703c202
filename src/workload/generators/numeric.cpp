// Iterative numeric programs: stencils, sparse solvers and model fitting.
#include "workload/generators/programs.h"

namespace ff::programs {

// Explicit heat flow on a cube. Each cell reads its six neighbours and a coefficient, so several
// cursors pass over one array at fixed distances. One plane in 16 is saved.
void stencil(Tracer& tracer) {
  constexpr std::uint64_t kCellBytes = 64;
  const auto side = static_cast<std::uint64_t>(
      std::cbrt(static_cast<double>(tracer.data_bytes()) / (2.1 * kCellBytes)));
  const std::uint64_t plane = side * side;
  const FarArray heat = tracer.allocate("heat", plane * side, kCellBytes);
  FarArray conductivity = tracer.allocate("conductivity", plane * side, kCellBytes);
  FarArray saved = tracer.allocate("saved", plane, kCellBytes, Tracer::Use::kWritable);
  std::array<FarArray, 5> cursors;
  for (FarArray& cursor : cursors) cursor = tracer.cursor(heat);
  const std::array<std::uint64_t, 5> offsets = {0, plane - side, plane, plane + side, 2 * plane};
  while (!tracer.done()) {
    for (std::uint64_t cell = 0; cell + 2 * plane < plane * side; ++cell) {
      for (std::size_t i = 0; i < cursors.size(); ++i) tracer.read(cursors[i], cell + offsets[i]);
      tracer.read(conductivity, cell + plane);
      tracer.compute(60);
      if (cell / plane % 16 == 15) tracer.write(saved, cell % plane);
    }
  }
}

// Power iteration on a banded sparse matrix with a few far entries, in compressed rows. The vector
// has 32 columns.
void sparse_solve(Tracer& tracer) {
  constexpr std::uint64_t kEntriesPerRow = 12;
  constexpr std::uint64_t kRowBytes = 256;
  const std::uint64_t rows = tracer.data_bytes() / (kRowBytes + kEntriesPerRow * 36);
  FarArray columns = tracer.allocate("matrix", rows * kEntriesPerRow, 4);
  FarArray values = tracer.allocate("matrix", rows * kEntriesPerRow, 32);
  FarArray band = tracer.allocate("vector", rows, kRowBytes);
  FarArray far = tracer.cursor(band);
  const std::uint64_t layout = tracer.data_random()();
  while (!tracer.done()) {
    for (std::uint64_t entry = 0; entry < rows * kEntriesPerRow; ++entry) {
      tracer.read(columns, entry);
      tracer.read(values, entry);
      const std::uint64_t draw = mix(layout + entry);
      const std::uint64_t row = entry / kEntriesPerRow;
      if (draw % 128 == 0) {
        tracer.read(far, (draw >> 8) % rows);
      } else {
        tracer.read(band, std::min(row / 8 * 8 + entry % kEntriesPerRow % 8, rows - 1));
      }
      tracer.compute(25);
    }
  }
}

// Gradient descent over 12 KB samples in a new random order each epoch, then a pass over the
// validation set.
void descent(Tracer& tracer) {
  constexpr std::uint64_t kSampleBytes = 3 * kBlockBytes;
  const std::uint64_t count = tracer.data_bytes() / kSampleBytes * 15 / 16;
  FarArray samples = tracer.allocate("samples", count, kSampleBytes);
  FarArray labels = tracer.allocate("labels", count, 16);
  FarArray validation = tracer.allocate("validation", count / 15, kSampleBytes);
  while (!tracer.done()) {
    for (const std::uint32_t sample : shuffled_ids(count, tracer.random())) {
      tracer.scan(samples, sample, 1, 6000);
      tracer.read(labels, sample);
    }
    tracer.scan(validation, 0, validation.count, 3000);
  }
}

// Dual coordinate descent, as in linear SVM solvers: each pass visits the active rows in a new
// order, and rows that have settled drop out until the next restart.
void coordinates(Tracer& tracer) {
  FarArray rows = tracer.allocate("rows", tracer.options().blocks, kBlockBytes);
  Ids active;
  while (!tracer.done()) {
    if (active.size() < rows.count / 2) active = shuffled_ids(rows.count, tracer.random());
    std::ranges::shuffle(active, tracer.random());
    for (const std::uint32_t row : active) tracer.scan(rows, row, 1, 1500);
    active.resize(active.size() * 7 / 8);
  }
}

// Alternating least squares: each user's ratings in order, and the factors of the items rated.
void factorize(Tracer& tracer) {
  constexpr std::uint64_t kFactorBytes = 1024;
  const std::uint64_t items = tracer.data_bytes() / kFactorBytes * 3 / 4;
  const Popularity popularity(items, 0.8, tracer.data_random());
  std::vector<Ids> rated(items / 16);
  std::uint64_t total = 0;
  for (Ids& ids : rated) {
    ids = popularity.draw(4 + zipf_rank(100, 1.3, tracer.data_random()), tracer.data_random());
    std::ranges::sort(ids);
    total += ids.size();
  }
  FarArray ratings = tracer.allocate("ratings", total, 64);
  FarArray users = tracer.allocate("users", rated.size(), kFactorBytes);
  FarArray factors = tracer.allocate("items", items, kFactorBytes);
  while (!tracer.done()) {
    std::uint64_t rating = 0;
    for (std::uint64_t user = 0; user < rated.size(); ++user) {
      tracer.read(users, user);
      for (const std::uint32_t item : rated[user]) {
        tracer.read(ratings, rating++);
        tracer.scan(factors, item, 1, 800);
      }
    }
  }
}

// Decoding with paged attention: each step reads every page of each running sequence. Pages come
// from a free list, and sequences start from one of a few shared prompts.
void attention(Tracer& tracer) {
  constexpr std::uint64_t kPageBytes = 4 * kBlockBytes;
  constexpr std::uint64_t kPrompts = 8;
  FarArray pages = tracer.allocate("pages", tracer.data_bytes() / kPageBytes, kPageBytes);
  const std::uint64_t prompt_pages = pages.count / 64;
  Ids free = shuffled_ids(pages.count - kPrompts * prompt_pages, tracer.data_random());
  struct Sequence {
    std::uint64_t prompt = 0;
    std::uint64_t steps_left = 0;
    Ids own;
  };
  std::vector<Sequence> running(16);
  const auto grow = [&](Sequence& sequence) {
    if (free.empty()) return;
    sequence.own.push_back(free.back());
    free.pop_back();
  };
  while (!tracer.done()) {
    for (Sequence& sequence : running) {
      if (sequence.steps_left-- == 0) {
        free.insert(free.begin(), sequence.own.begin(), sequence.own.end());
        sequence = {zipf_rank(kPrompts, 1.1, tracer.random()), tracer.random().between(2, 12), {}};
        for (auto left = tracer.random().below(pages.count / 16); left > 0; --left) grow(sequence);
      }
      tracer.scan(pages, pages.count - (sequence.prompt + 1) * prompt_pages, prompt_pages, 4000);
      for (const std::uint32_t page : sequence.own) tracer.scan(pages, page, 1, 4000);
      grow(sequence);
    }
  }
}

}  // namespace ff::programs
