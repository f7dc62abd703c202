// Uses far memory through a pointer for a few seconds, and checks every page that it reads.
// It prints how many it checked, or exits with kWrong. See paging.py.
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fairfetch/mapping.hpp>
#include <iostream>
#include <numeric>
#include <random>
#include <thread>

#include "record.h"

namespace promise {
namespace {

constexpr int kWrong = 3;
constexpr std::size_t kThreads = 3;
constexpr std::size_t kPages = 4096;
constexpr std::size_t kCounterPages = 64;
constexpr std::size_t kVisitsARound = 1024;
constexpr std::int64_t kRunNs = 4'000'000'000;

using Pages = std::span<Block>;

void expect(bool is_right, const char* what, std::size_t page) {
  if (is_right) return;
  std::cerr << what << ' ' << page << " is wrong\n";
  std::_Exit(kWrong);
}

// A scan up or down, a column, or a jumble: the pager treats each in a way of its own.
std::vector<std::size_t> draw_order(std::size_t pages, std::mt19937_64& random) {
  const std::array<std::size_t, 5> steps{1, 1, pages - 1, 7, 0};
  const std::size_t step = steps.at(random() % steps.size());
  std::vector<std::size_t> order(step == 0 ? kVisitsARound / 8 : kVisitsARound);
  for (std::size_t at = random() % pages; std::size_t & page : order) {
    page = at = (step == 0 ? random() : at + step) % pages;
  }
  return order;
}

// The pages that one thread uses, and the value that each must have.
class Part {
 public:
  Part(Pages pages, std::uint32_t space, std::uint64_t first_value)
      : pages_(pages), space_(space), values_(pages.size(), first_value) {}

  // Walks an array of pointers, which under `run` the pager follows too.
  void visit(bool may_write) {
    std::vector<Block*> pointers;
    pointers.reserve(kVisitsARound);
    for (const std::size_t page : draw_order(pages_.size(), random_)) {
      pointers.push_back(&pages_[page]);
    }
    const std::uint64_t writes_in_four = may_write ? random_() % 5 : 0;
    for (Block* pointer : pointers) {
      const std::size_t page = pointer - pages_.data();
      const bool writes = random_() % 4 < writes_in_four;
      if (!writes || random_() % 2 == 0) check(page);
      // A page of zeros, and one that is written back unchanged, may each take a short cut.
      const std::array<std::uint64_t, 4> choices{0, values_[page], random_(), random_()};
      if (writes) *pointer = content(space_, page, values_[page] = choices.at(random_() % 4));
    }
  }

  void check_all() {
    for (std::size_t page = 0; page < pages_.size(); ++page) check(page);
  }

  [[nodiscard]] std::uint64_t checked() const { return checked_; }

 private:
  void check(std::size_t page) {
    expect(pages_[page] == content(space_, page, values_[page]), "page", page);
    ++checked_;
  }

  Pages pages_;
  std::uint32_t space_;
  std::vector<std::uint64_t> values_;
  std::uint64_t checked_ = 0;
  std::mt19937_64 random_{std::random_device{}()};
};

// Each thread has a word in every counter page, so they write to pages that are being evicted.
void count_up(Pages counters, std::size_t thread, std::uint64_t round) {
  for (std::size_t page = 0; page < counters.size(); ++page) {
    expect(counters[page].at(thread)++ == round, "counter page", page);
  }
}

// The child must see the memory as it was, whatever the parent writes meanwhile.
void check_in_a_child(Part& part) {
  const pid_t child = fork();
  if (child == 0) {
    part.check_all();
    std::_Exit(0);
  }
  part.visit(true);
  int status = 0;
  expect(waitpid(child, &status, 0) == child, "the fork of process", getpid());
  if (WIFSIGNALED(status)) std::ignore = std::raise(WTERMSIG(status));
  if (status != 0) std::_Exit(WEXITSTATUS(status));
}

std::uint64_t exercise(std::vector<Part> parts, Pages counters, bool forks) {
  const bool may_write = !counters.empty();
  const std::int64_t until_ns = now_ns() + kRunNs;
  std::vector<std::jthread> threads;
  threads.reserve(parts.size());
  for (std::size_t thread = 0; thread < parts.size(); ++thread) {
    threads.emplace_back([&, thread] {
      for (std::uint64_t round = 0; now_ns() < until_ns; ++round) {
        parts[thread].visit(may_write);
        count_up(counters, thread, round);
        if (forks && thread == 0 && round % 8 == 2) check_in_a_child(parts[thread]);
      }
      if (may_write) parts[thread].check_all();
    });
  }
  threads.clear();
  return std::transform_reduce(parts.begin(), parts.end(), std::uint64_t{0}, std::plus(),
                               std::mem_fn(&Part::checked));
}

std::uint64_t exercise_zeroed(Pages memory, bool forks) {
  constexpr std::size_t kEach = (kPages - kCounterPages) / kThreads;
  std::vector<Part> parts;
  parts.reserve(kThreads);
  for (std::uint32_t thread = 0; thread < kThreads; ++thread) {
    parts.emplace_back(memory.subspan(thread * kEach, kEach), thread, 0);
  }
  return exercise(std::move(parts), memory.last(kCounterPages), forks);
}

std::uint64_t run(const std::string& memory, const ff_job_options& options) {
  if (memory == "heap") {
    std::vector<Block> heap(kPages);
    return exercise_zeroed(heap, true);
  }
  if (memory == "private") {
    const auto mapping = fairfetch::map_private(kPages * FF_BLOCK_SIZE, options);
    return exercise_zeroed(mapping.as<Block>(), false);
  }
  const auto mapping = fairfetch::map_sealed("sealed", options);
  const std::span<const Block> sealed = mapping.as<const Block>();
  const Pages pages(const_cast<Block*>(sealed.data()), sealed.size());  // NOLINT: only read.
  return exercise({Part(pages, kSealed, kSealedValue), Part(pages, kSealed, kSealedValue)}, {},
                  false);
}

int parse_and_run(int argc, char** argv) {
  CLI::App app("Use far memory through a pointer, and check every page");
  std::string memory;
  ff_job_options options{.cache_blocks = 1024, .timeout_ms = 2000};
  app.add_option("MEMORY", memory, "A mapping, or the heap for `fairfetch run`")
      ->required()
      ->check(CLI::IsMember({"sealed", "private", "heap"}));
  app.add_option("--node", options.node, "The agent");
  CLI11_PARSE(app, argc, argv);
  std::cout << run(memory, options) << '\n';
  return 0;
}

}  // namespace
}  // namespace promise

int main(int argc, char** argv) {
  try {
    return promise::parse_and_run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "promise_pages: " << error.what() << '\n';
    return 1;
  }
}
