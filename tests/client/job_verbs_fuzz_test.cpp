// A fuzzer of the job protocol's verbs. They need real daemons, so it is a test with fixed seeds.
//
// A tenant that has attached under another's job name makes random calls. The agent answers each,
// and the other's regions keep their names and bytes, and are copied only if they are granted.
#include "base/random.h"
#include "client/hostile_job.h"

namespace ff {
namespace {

constexpr std::uint64_t kSecretWord = 0x5ec2e7000000;

// Most of what it makes up is nearly right, or the agent would look no further than one check.
class CallMaker {
 public:
  CallMaker(std::uint64_t seed, std::vector<FullRegionId> regions)
      : random_(seed), regions_(std::move(regions)) {}

  JobCall next() {
    using enum JobVerb;
    const auto any = static_cast<JobVerb>(random_.below(32));
    JobCall call = make(pick({any, any, any, kCreate, kReopen, kRestore, kSnapshot, kSnapshot}));
    if (call.verb != kEach) return call;
    const JobVerb verb = pick({kCreate, kOpen, kReopen, kPublish, kDelete, kSync, kRefresh, kEach});
    while (random_.below(3) != 0) call.parts.push_back(make(verb));
    return call;
  }
  void learn(const JobCall& call, const JobReply& reply) {
    if (reply.region.id != 0) regions_.push_back(reply.region.full_id());
    if (regions_.size() > 12) regions_.erase(regions_.begin() + 4);
    if (reply.snapshot.cut != 0) cut_ = reply.snapshot.cut;
    if (call.snapshot.cut == 0 && reply.snapshot.cut != 0) marked_ = call.snapshot.sources;
    if (call.verb == JobVerb::kCreate && reply.status == FF_OK) made_ = call.handle;
  }

 private:
  template <typename T>
  T pick(std::initializer_list<T> some) {
    return some.begin()[random_.below(some.size())];
  }
  bool toss() { return random_.below(2) == 0; }
  bool rarely() { return random_.below(12) == 0; }
  std::uint32_t small() {
    return static_cast<std::uint32_t>(rarely() ? random_() : random_.below(66));
  }
  HandleId handle() { return random_.below(10); }
  FullRegionId region() { return regions_[random_.below(regions_.size())]; }
  std::uint64_t size() {
    return rarely() ? random_() : pick<std::uint64_t>({0, 1, 64}) * kBlockBytes;
  }
  std::uint32_t block_bytes() { return rarely() ? small() : kBlockBytes; }
  std::string name() {
    return pick({"a", "b", "f/a", "f/", "g/", "", "/a", "table", "default/table", "default/secret",
                 "default/sealed", "default/", "/default/secret"});
  }
  std::vector<HandleId> handles() {
    std::vector<HandleId> some(rarely() ? random_.below(4) : 1);
    std::ranges::generate(some, [&] { return handle(); });
    return some;
  }

  SnapshotCall snapshot_step() {
    using enum CutStep;
    const CutStep step = pick({kMark, kMark, kKeep, kCopy, kCopy, kCopy, kAsk, kDrop, kRestore});
    const bool begins = step == kMark || step == kRestore;
    SnapshotCall call{step, begins && !rarely() ? 0 : cut_};
    if (begins || step == kCopy) call.sources = !begins && !rarely() ? marked_ : handles();
    if (step == kCopy || step == kRestore) call.targets = toss() ? std::vector{made_} : handles();
    if (step == kRestore) call.restores.push_back({.blocks = {small(), small(), small()}});
    return call;
  }

  JobCall make(JobVerb verb) {
    JobCall call{.verb = verb,
                 .name = name(),
                 .handle = handle(),
                 .size_bytes = size(),
                 .kind = static_cast<RegionKind>(random_.below(rarely() ? 5 : 3)),
                 .replace = toss(),
                 .target = handle(),
                 .id_bytes = pick<std::uint64_t>({0, 4, 8}),
                 .row_bytes = size(),
                 .region = region(),
                 .writable = toss(),
                 .hidden = toss(),
                 .block_bytes = block_bytes(),
                 .first_block_bytes = block_bytes(),
                 .lifetime = static_cast<Lifetime>(random_.below(4)),
                 .query = {name(), name(), toss()},
                 .new_name = name(),
                 .unlinks = toss(),
                 .like = {toss() ? region() : 0, rarely() ? region() : 0}};
    if (rarely()) call.like.extents = {small(), small()};
    if (rarely()) call.predecessor = region();
    if (rarely())
      call.inline_states = {static_cast<std::uint16_t>(small()),
                            static_cast<std::uint16_t>(small())};
    if (rarely()) call.pinned_server = static_cast<ServerId>(small());
    if (rarely()) call.min_servers = small();
    if (verb == JobVerb::kSnapshot) call.snapshot = snapshot_step();
    if (verb == JobVerb::kPublishAll) call.snapshot.targets = handles();
    if (verb == JobVerb::kRestore) {
      call.restorations = {
          {call.handle, call.region, toss(), toss(), 0, 0, {rarely() ? 1U << 30 : 0}}};
    }
    return call;
  }

  Random random_;
  std::vector<FullRegionId> regions_;  // The first four are the other tenant's.
  CutId cut_ = 0;
  std::vector<HandleId> marked_;
  HandleId made_ = 0;
};

class JobVerbs : public GuestTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  JobVerbs() {
    for (const fairfetch::Region* region : {&secret, &scratch}) load(*region, kSecretWord);
    load(sealed, 10);
    sealed.seal();
    set_right("table", Permission::kWrite);
    set_right("sealed", Permission::kRead);
  }

  void make_calls(int count) {
    for (int number = 0; number < count; ++number) {
      const JobCall call = maker_.next();
      // So that the call's handle is often free.
      const bool opens = call.verb <= JobVerb::kReopen || call.verb == JobVerb::kRestore;
      if (opens && number % 4 != 0) try_call({.verb = JobVerb::kClose, .handle = call.handle});
      const JobReply reply = try_call(call);
      ASSERT_NE(reply.status, FF_INTERNAL) << "call " << number << ": " << reply.message;
      ASSERT_TRUE(guest_.has_first_connection()) << "call " << number;
      maker_.learn(call, reply);
      if (reply.status == FF_OK) ++successes[call.verb];
    }
  }
  void expect_no_secret_in_guests_regions() {
    const auto job = attach(1, {.credential = credential.c_str()});
    for (HandleId id = 0; id < 10; ++id) try_call({.verb = JobVerb::kPublish, .handle = id});
    for (const ListedName& each : guest_.call({.verb = JobVerb::kList}).listed.names) {
      const auto region = job.open('/' + each.name);
      for (std::uint64_t block = 0; block < region.info().blocks; ++block) {
        Stamped out;
        if (ff_read(region.get(), block, &out) != FF_OK) continue;
        ASSERT_LT(out.words[0], kSecretWord) << each.name;
      }
    }
  }

  fairfetch::Region sealed = create(owner, "sealed", 64, FF_REGION_SEALED);
  const fairfetch::Region secret = create(owner, "secret", 64);
  const fairfetch::Region scratch = create(owner, "", 64, FF_REGION_PRIVATE);
  std::map<JobVerb, int> successes;

 private:
  JobReply try_call(const JobCall& call) try {
    return guest_.call(call);
  } catch (const Error& error) {
    return {error.status(), error.what()};
  }

  HostileJob guest_{owner, credential, /*takes_its_name=*/true};
  CallMaker maker_{GetParam(), {table.id(), sealed.id(), secret.id(), scratch.id()}};
};

TEST_P(JobVerbs, HarmNoOtherTenantWhateverTheirArguments) {
  ASSERT_NO_FATAL_FAILURE(make_calls(1000));
  set_right("table", Permission::kNone);
  load(table, kSecretWord);
  ASSERT_NO_FATAL_FAILURE(make_calls(500));
  expect_no_secret_in_guests_regions();
  const auto reader = attach(1);
  const std::array opened{reader.open("table"), reader.open("secret"), reader.open("sealed")};
  for (std::uint64_t block = 0; block < 64; ++block) {
    ASSERT_EQ(read(opened[0], block), kSecretWord + block);
    ASSERT_EQ(read(opened[1], block), kSecretWord + block);
    ASSERT_EQ(read(opened[2], block), 10 + block);
    write(scratch, block, read(scratch, block));
    ASSERT_EQ(read(scratch, block), kSecretWord + block);
  }
  EXPECT_GT(successes.size(), 15);
  EXPECT_GT(successes[JobVerb::kSnapshot], 50);
}

INSTANTIATE_TEST_SUITE_P(Seeds, JobVerbs, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace ff
