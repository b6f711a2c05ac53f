#include "cluster/ledger/state.h"

#include <gtest/gtest.h>

#include "cluster/ledger/formats/formats.h"
#include "cluster/ledger/whole_coverage.h"

namespace tidecp::ledger {
namespace {

// Three voters have booted, and an attempt has begun.
class StateTest : public testing::Test {
 protected:
  explicit StateTest(uint32_t protocol = kProtocol.newest) {
    state_.set_members({{0, "a"}, {1, "b"}, {2, "c"}});
    apply(Found{});
    for (NodeId node = 0; node < 3; ++node) apply(Boot{node, 100 + node, "", protocol});
    apply(Attempt{{0, 1, 2}});
  }

  void apply(const Record& record) {
    state_.apply(++index_, record);
    EXPECT_EQ(state_.flaw(), "");
  }

  fragments::Receipt receipt(fragments::NodeSet holders = {0, 1, 2}, uint32_t k = 1) {
    return {.id = {++objects_}, .era = index_, .k = k, .bytes = 10, .holders = holders};
  }
  Offer offer(std::initializer_list<uint64_t> seqs, fragments::NodeSet holders = {0, 1, 2}) {
    Offer made{receipt(holders)};
    for (const uint64_t seq : seqs) made.batches.push_back({{"p", seq}, seq, 1});
    return made;
  }
  void admit(const Offer& offered) { apply(Advance{.admit = {offered}}); }
  bool is_admitted(uint64_t seq) const { return covers(state_.batches.admitted, {"p", seq}); }

  Publication publication() const {
    return {state_.work.attempt, state_.latest_version() + 1, state_.catalog.last()};
  }
  void publish() { apply(Advance{publication()}); }
  Checkpoint checkpoint(fragments::NodeSet holders = {0, 1, 2}) {
    return {.attempt = state_.work.attempt,
            .through = state_.published_through(),
            .writers = {0},
            .receipts = {receipt(holders)}};
  }

  State state_;
  uint64_t index_ = 0;
  uint64_t objects_ = 0;
};

TEST_F(StateTest, OneRecordPublishesAVersionAndAdmitsIntoTheNext) {
  admit(offer({0}));
  apply(Advance{publication(), {offer({1})}});
  EXPECT_EQ(whole_coverage(state_, 1), (Coverage{{"p", {{0, 0}}}}));
  EXPECT_EQ(state_.batches.find({"p", 1})->version, 2);
  EXPECT_EQ(state_.backlog.pending_entries, 1);
}

TEST_F(StateTest, AVersionThatAResumeSkippedUnderTheOldProtocolIsNotVouchedFor) {
  state_.roster.members.at(2).protocol = 4;
  const auto publish_next = [&] {
    apply(Advance{
        Publication{state_.work.attempt, state_.next_version(), 0, {}, {.columns = {{7}}}}});
    return state_.latest_version();
  };
  for (int turn = 0; turn < 3; ++turn) publish_next();
  EXPECT_FALSE(state_.versions.may_be_skipped(2));
  apply(Skip{2'000'000'000});
  const Version after = publish_next();
  apply(Advance{.expire = {1, 2}});
  EXPECT_FALSE(state_.versions.may_be_skipped(2));
  EXPECT_TRUE(state_.versions.may_be_skipped(4));

  publish_next();
  apply(Boot{2, 202});
  publish_next();
  apply(Advance{.expire = {3, after, after + 1}});
  for (const Version kept : {Version{0}, Version{1}, after, after + 1, after + 2})
    EXPECT_FALSE(state_.versions.may_be_skipped(kept)) << kept;
  apply(Skip{2'000'000'000});
  publish_next();
  for (const Version undone : {Version{4}, after - 1, after + 3})
    EXPECT_TRUE(state_.versions.may_be_skipped(undone)) << undone;
}

TEST_F(StateTest, OnlyAGenericTensorThatHasHadNoBatchIsCutInsideFibres) {
  EXPECT_EQ(state_.founding.atom, Atom::kFibre);
  state_.founding.settings->schema = flows::Schema::tensor(3);
  State empty = state_;
  admit(offer({0}));
  apply(Attempt{{0, 1, 2}});
  EXPECT_EQ(state_.founding.atom, Atom::kFibre);

  State mixed = empty;
  mixed.roster.members.at(2).protocol = 4;
  mixed.apply(index_, Attempt{{0, 1}});
  EXPECT_EQ(mixed.founding.atom, Atom::kFibre);
  empty.apply(index_, Attempt{{0, 1, 2}});
  EXPECT_EQ(empty.founding.atom, Atom::kSegment);
}

TEST_F(StateTest, ALateAdmissionMakesAPublicationStale) {
  admit(offer({0}));
  const Publication late = publication();
  admit(offer({1}));
  apply(Advance{late});
  EXPECT_EQ(state_.latest_version(), 0);
}

TEST_F(StateTest, AnAbandonedAttemptPublishesNothing) {
  admit(offer({0}));
  const Publication late = publication();
  apply(Attempt{{0, 1}});
  apply(Advance{late});
  EXPECT_EQ(state_.latest_version(), 0);
}

TEST_F(StateTest, ABootVoidsTheReceiptsThatAreNotYetAdmitted) {
  const Offer thin = offer({0}, {0, 1});
  const Offer spare = offer({1});
  apply(Boot{1, 999});
  admit(thin);
  admit(spare);
  EXPECT_FALSE(is_admitted(0));
  EXPECT_EQ(state_.catalog.stripe(1).receipt.holders, (fragments::NodeSet{0, 2}));
}

TEST_F(StateTest, AReceiptThatMayHaveBeenCollectedIsRefused) {
  const Offer old = offer({0});
  apply(Discard{});
  admit(old);
  EXPECT_FALSE(is_admitted(0));
}

TEST_F(StateTest, ABatchInTwoStripesCountsInTheFirst) {
  admit(offer({0}));
  admit(offer({1, 0, 2}));
  admit(offer({2}));
  EXPECT_EQ(state_.catalog.last(), 2);
  EXPECT_EQ(state_.catalog.stripe(2).repeats, std::vector<uint32_t>{1});
  EXPECT_EQ(state_.backlog.pending_entries, 3);
}

TEST_F(StateTest, APreparedVoteRaisesTheBarUntilItIsCancelled) {
  state_.set_members({{0, "a"}, {1, "b"}, {2, "c"}, {3, "d"}, {4, "e", false}});
  admit(offer({0}, {0, 1}));
  apply(Prepare{4});
  EXPECT_TRUE(state_.catalog.needs_repair);
  admit(offer({1}, {0, 1}));
  EXPECT_FALSE(is_admitted(1));
  apply(Prepare{});
  EXPECT_FALSE(state_.catalog.needs_repair);
}

TEST_F(StateTest, ALostFragmentNeedsRepairUntilACheckpointReplacesIt) {
  const Offer stripe = offer({0});
  admit(stripe);
  publish();
  apply(Audit{1, 7, {stripe.receipt.id}});
  EXPECT_FALSE(state_.catalog.needs_repair) << "that audit was of another boot";
  apply(Audit{1, 101, {stripe.receipt.id}});
  apply(checkpoint({0}));
  EXPECT_TRUE(state_.catalog.needs_repair && state_.roster.find(1)->repairing);
  apply(checkpoint());
  EXPECT_FALSE(state_.catalog.needs_repair || state_.roster.find(1)->repairing);
  EXPECT_TRUE(state_.catalog.stripes.empty());
  EXPECT_EQ(state_.catalog.last(), 1);
}

TEST_F(StateTest, TheLogIsKeptUntilEveryTileAndTheModelAreSavedAgain) {
  const auto save = [&](uint64_t seq, Range range, bool has_model) {
    admit(offer({seq}));
    publish();
    Checkpoint part = checkpoint();
    part.tiles = {{range}};
    part.has_model = has_model;
    apply(part);
  };
  const Catalog& catalog = state_.catalog;
  save(0, {}, true);
  const fragments::Receipt abandoned = receipt();
  save(1, {.last = 99}, false);
  save(2, {.first = 50}, false);
  ASSERT_EQ(catalog.checkpoints.size(), 3) << "the first still has the model";
  EXPECT_EQ(catalog.checkpoints[1].current, (std::vector<Region>{{.ranges = {{0, 49}}}}));
  EXPECT_EQ(catalog.stripes.size(), 2);

  save(3, {.first = 70}, true);
  EXPECT_EQ(catalog.saved_through, 2);
  EXPECT_EQ(catalog.model_place(), 2);
  EXPECT_EQ(catalog.receipts().size(), 3 + 2);
  EXPECT_EQ(catalog.stripe_bytes, 20);
  EXPECT_FALSE(state_.accepts(abandoned));
}

TEST_F(StateTest, AnOverlayFreesTheLogAndWhatHasExpiredButNoStripeThatWaits) {
  const auto save = [&](tensor::Times times) {
    Checkpoint part = checkpoint();
    part.times = times;
    part.has_model = false;
    apply(part);
  };
  admit(offer({0}));
  publish();
  const fragments::Receipt waiting = receipt();
  save({.last = {0, 9}});
  save({.first = {0, 10}});
  const Catalog& catalog = state_.catalog;
  const fragments::Receipt expiring = catalog.checkpoints[1].checkpoint.receipts[0];
  EXPECT_EQ(catalog.stripes.size(), 1);

  Checkpoint overlay{state_.work.attempt, 1, std::nullopt, {}, false};
  overlay.overlay.emplace();
  apply(overlay);
  EXPECT_TRUE(catalog.stripes.empty());
  EXPECT_TRUE(state_.accepts(waiting));

  overlay.window_start = Key{0, 10};
  apply(overlay);
  EXPECT_EQ(catalog.receipts().size(), 1);
  EXPECT_LT(expiring.era, state_.catalog.oldest_era);
}

TEST_F(StateTest, AnEmptiedNodeLosesOnlyWhatItHeldBeforeItsBoot) {
  admit(offer({0}));
  apply(Boot{1, 999});
  admit(offer({1}));
  apply(Audit{.node = 1, .boot = 999, .emptied = true});
  EXPECT_TRUE(state_.catalog.stripe(1).damaged);
  EXPECT_FALSE(state_.catalog.stripe(2).damaged);
}

TEST_F(StateTest, ExpiryLeavesTheCoverageOfOtherVersionsAndTheLatest) {
  for (const uint64_t seq : {0, 1, 2}) {
    admit(offer({seq}));
    publish();
  }
  apply(Advance{.expire = {2, 3}});
  EXPECT_EQ(state_.versions.retained.size(), 2);
  EXPECT_EQ(whole_coverage(state_, 1), (Coverage{{"p", {{0, 0}}}}));
  EXPECT_EQ(whole_coverage(state_, 3), (Coverage{{"p", {{0, 2}}}}));
}

TEST_F(StateTest, OnlySoManyVersionsArePinned) {
  for (size_t i = 1; i <= kPolicy.most_pinned_versions + 1; ++i) {
    publish();
    apply(Pin{1min, std::to_string(i)});
  }
  EXPECT_EQ(state_.versions.retained.at(kPolicy.most_pinned_versions).pins, 1);
  EXPECT_EQ(state_.versions.retained.at(kPolicy.most_pinned_versions + 1).pins, 0);
}

// A revision of the first finding that takes two fifths of the pins' budget, or next to nothing.
Record survey_of(const State& state, bool is_large) {
  const std::vector<Key> one(1);
  findings::Finding finding{.id = 1, .src = one, .dst = one, .port = one, .hours = one};
  if (is_large) finding.detail.callers.resize(kPolicy.most_pinned_bytes * 2 / 5);
  const findings::Update update{.put = {{findings::Packed::of(finding)}}};
  if (state.roster.protocol() >= kLevel6) return PackedSurvey{state.work.attempt, update};
  const findings::format5::Finding old{.id = 1, .src = one, .dst = one, .port = one, .hours = one};
  return DetailedSurvey{{state.work.attempt, {.put = {old}}}, {Shared(finding.detail)}};
}

size_t findings_in(const State& state, Version version) {
  size_t count = 0;
  state.findings.book->for_each_in(version, [&](const auto& /*finding*/) { ++count; });
  return count;
}

TEST_F(StateTest, ASmallMemberCostsNoEvents) {
  const auto grow = [&] {
    auto survey = std::get<PackedSurvey>(survey_of(state_, false));
    survey.update.put[0].growth = findings::Blob("more");
    survey.update.put.resize(20'000, survey.update.put[0]);
    apply(survey);
    return state_.findings.book->events().kept().size();
  };
  apply(Locate{0, 100, "", uint64_t{2} << 30});
  EXPECT_EQ(grow(), 20'000);
  apply(Locate{1, 101, "", uint64_t{64} << 20});
  publish();
  publish();
  apply(Advance{.expire = {1}});
  EXPECT_EQ(state_.findings.book->events().kept().size(), 20'000);
  EXPECT_EQ(grow(), 40'000);
}

class AtLevel : public StateTest, public testing::WithParamInterface<uint32_t> {
 protected:
  AtLevel() : StateTest(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Findings, AtLevel, testing::Values(kLevel6 - 1, kLevel6));

TEST_P(AtLevel, PinsKeepStoredFindingsInTheBookOnlyWhileTheyFit) {
  for (const char* name : {"a", "b", "c", "d"}) {
    apply(survey_of(state_, true));
    EXPECT_EQ(state_.findings.lists(1), *name != 'd');
    publish();
    EXPECT_EQ(findings_in(state_, 1), *name != 'd');
    apply(Keep{state_.latest_version(), {{2, receipt()}, {Bundle::kFindings, receipt()}}});
    apply(Pin{1min, name});
    EXPECT_TRUE(state_.versions.pins.contains(name));
  }
}

TEST_P(AtLevel, VersionsThatAreNotPinnedTakeNoPinnedFindingsFromTheBook) {
  apply(survey_of(state_, false));
  publish();
  apply(Keep{1, {{2, receipt()}, {Bundle::kFindings, receipt()}}});
  apply(Pin{1min, "small"});
  for (int survey = 0; survey < 5; ++survey) {
    apply(survey_of(state_, true));
    publish();
    EXPECT_TRUE(state_.findings.lists(1));
  }
}

TEST_F(StateTest, ARevisionLeavesWithTheLastVersionThatListsIt) {
  for (int survey = 0; survey < 2; ++survey) {
    apply(survey_of(state_, false));
    publish();
  }
  EXPECT_EQ(findings_in(state_, 1), 1);
  apply(Advance{.expire = {1}});
  EXPECT_EQ(findings_in(state_, 1), 0);
  EXPECT_EQ(findings_in(state_, 2), 1);
}

TEST_F(StateTest, PinsKeepOnlySoManyBytesOfComponents) {
  const auto publish_large = [&] {
    Publication large = publication();
    large.figures.columns.resize(kPolicy.most_pinned_bytes / 64 * 2 / 5);
    apply(Advance{large});
  };
  for (const char* name : {"a", "b", "c"}) {
    publish_large();
    apply(Pin{1min, name});
  }
  EXPECT_FALSE(state_.versions.pins.contains("c"));
  apply(Pin{1min, "a"});  // That frees the first version.
  EXPECT_EQ(state_.versions.pins.at("a").version, 3);
}

TEST_F(StateTest, ALongerRetentionVoidsAVersionThatAShorterOneHasBegun) {
  apply(Retain{2});
  publish();
  Publication expiring = publication();
  expiring.figures.window_start = Key{0, 7200};
  apply(Retain{48});
  apply(Advance{expiring});
  EXPECT_FALSE(state_.has_window());
}

TEST_F(StateTest, JumpsAreNotedFromTheFirstVersionAfterTheFirstReleases) {
  state_.roster.members[2].protocol = 4;
  publish();
  apply(Boot{2, 999});
  EXPECT_EQ(state_.versions.jumps_noted_from, std::nullopt);
  publish();
  publish();
  EXPECT_EQ(state_.versions.jumps_noted_from, 2);
}

TEST_F(StateTest, OnlySoManyPinsAreHeld) {
  publish();
  for (size_t i = 0; i <= kPolicy.most_pins; ++i) apply(Pin{1min, std::to_string(i)});
  EXPECT_EQ(state_.versions.pins.size(), kPolicy.most_pins);
  EXPECT_TRUE(state_.versions.has_room_for_pin(state_, state_.latest_version(), "0"));
}

TEST_F(StateTest, AVersionStaysUntilItsLastPinEnds) {
  publish();
  for (const char* name : {"released", "moved", "ran out"}) apply(Pin{1min, name});
  const std::vector<uint64_t> indexes{index_ - 1, index_};
  publish();
  apply(Unpin{"released"});
  apply(Pin{1min, "moved"});
  apply(Advance{.expire = {1}});
  EXPECT_TRUE(state_.versions.retained.contains(1));
  apply(Advance{.expire = {1}, .run_out = indexes});
  EXPECT_FALSE(state_.versions.retained.contains(1));
  EXPECT_EQ(state_.versions.pins.at("moved").version, 2);
}

TEST_F(StateTest, ADelayedRequestDoesNotMoveAPinToAnOlderVersion) {
  publish();
  publish();
  apply(PinVersion{2, {1h, "desk"}});
  apply(PinVersion{1, {1s, "desk"}});
  publish();
  apply(Advance{.expire = {1, 2}});
  EXPECT_EQ(state_.versions.pins.at("desk").version, 2);
  EXPECT_EQ(state_.versions.pins.at("desk").duration, 1h);
  EXPECT_FALSE(state_.versions.retained.contains(1));
  EXPECT_TRUE(state_.versions.retained.contains(2));
}

TEST_F(StateTest, ASnapshotHoldsWhatVersionsShareOnce) {
  Publication first = publication();
  first.edits =
      partition::Placement().edits_to(partition::Placement::even(*state_.work.workers, 1000));
  apply(Advance{first});
  const size_t one = encode_snapshot(state_).size();
  for (int i = 0; i < 100; ++i) publish();
  EXPECT_LT(encode_snapshot(state_).size(), 2 * one);
  EXPECT_EQ(decode_snapshot(encode_snapshot(state_)).latest()->placement->size(), 3000);
}

TEST_F(StateTest, TheLastVoterCannotLeave) {
  for (NodeId node = 0; node < 3; ++node) apply(Leave{node});
  EXPECT_TRUE(state_.roster.find(1)->leaving);
  EXPECT_FALSE(state_.roster.find(2)->leaving);
}

TEST_F(StateTest, ComponentsKeepTheirBirthAndAreRetired) {
  for (const uint64_t second : {2, 3}) {
    Publication next = publication();
    next.figures.columns = {{.id = 1}, {.id = second}};
    apply(Advance{next});
  }
  EXPECT_EQ(state_.latest()->born, (std::vector<Version>{1, 2}));
  ASSERT_EQ(state_.latest()->retired->size(), 1);
  EXPECT_EQ(state_.latest()->retired->front().id, 2);
}

TEST_F(StateTest, ASnapshotGoesOnLikeTheOriginal) {
  admit(offer({0}));
  publish();
  apply(checkpoint());
  apply(Pin{1min, "a"});
  admit(offer({0, 1}));
  auto restored = decode_snapshot(encode_snapshot(state_));
  const Advance next{publication(), {offer({1, 2})}};
  apply(next);
  restored.apply(index_, next);
  EXPECT_EQ(wire::encode(restored), wire::encode(state_));
  EXPECT_EQ(whole_coverage(restored, 2), (Coverage{{"p", {{0, 1}}}}));
}

TEST_F(StateTest, ASnapshotHasTheFormatOfItsLevel) {
  EXPECT_EQ(encode_snapshot(state_).front(), 9);
  state_.roster.members.at(2).protocol = 8;
  EXPECT_EQ(encode_snapshot(state_).front(), 8);
  EXPECT_THROW(encode_record(ConvertTo{}, 8), Error);
}

TEST_P(AtLevel, AnOldLedgerIsConvertedWholeWithoutItsAbsentMembers) {
  admit(offer({0}));
  apply(survey_of(state_, true));
  publish();
  apply(checkpoint());
  apply(Keep{1, {{2, receipt()}}});
  apply(Pin{1min, "a"});
  State reopened = decode_snapshot(encode_snapshot(state_));
  for (State* state : {&state_, &reopened}) {
    state->apply(index_ + 1, survey_of(*state, false));
    ASSERT_TRUE(state->awaits_conversion());
    state->apply(index_ + 2, Convert{});
    EXPECT_EQ(state->roster.protocol(), kLevel8);
    EXPECT_EQ(findings_in(*state, 1), 1);
    EXPECT_EQ(state->findings.book->events().kept().size(), 1);
  }
  EXPECT_TRUE(wire::encode(reopened) == wire::encode(state_));
}

TEST_F(StateTest, OnlyAClusterThatIsTwoLevelsBehindIsConverted) {
  state_.roster.members.at(2).protocol = kLevel8;
  apply(ConvertTo{kLevel9});
  EXPECT_EQ(state_.roster.protocol(), kLevel8);
  state_.roster.members.at(2).protocol = kLevel7;
  apply(Convert{});
  EXPECT_EQ(state_.roster.protocol(), kLevel7);
  apply(ConvertTo{kLevel9});
  EXPECT_EQ(state_.roster.protocol(), kLevel9);
}

TEST(Roster, TheProtocolIsThatOfTheOldestMember) {
  State state;
  state.set_members({{0, "a:1"}, {1, "b:1"}});
  state.apply(1, Boot{0, 1, "", 5});
  EXPECT_EQ(state.roster.protocol(), 0);
  state.apply(2, Boot{1, 1, "", 4});
  EXPECT_EQ(state.roster.protocol(), 4);
  state.apply(3, Boot{1, 2, "", 5});
  EXPECT_EQ(state.roster.protocol(), 5);

  state.apply(4, Boot{1, 3, "", 4});
  EXPECT_EQ(state.roster.find(1)->boot, 2);
  state.set_members({{0, "a:1"}, {1, "b:1"}, {2, "c:1"}});
  state.apply(5, Boot{2, 1, "", 4});
  EXPECT_EQ(state.roster.find(2)->boot, 0);
  EXPECT_EQ(state.roster.protocol(), 5);
}

TEST(Roster, AnOldFolderIsRaisedWithoutItsAbsentMembersUnlessOneRunsTheLastRelease) {
  State state;
  state.set_members({{0, "a:1"}, {1, "b:1"}, {2, "c:1"}});
  EXPECT_FALSE(state.awaits_conversion()) << "its founders may be of the last release";
  state.apply(1, Found{});
  for (NodeId node = 0; node < 3; ++node) state.apply(1 + node, Boot{node, 1, "", 4U + node});
  state.apply(4, Raise{});
  EXPECT_EQ(state.roster.protocol(), 4);
  state.apply(5, Boot{1, 2, "", 6});
  state.apply(6, Raise{});
  EXPECT_EQ(state.roster.protocol(), 6);
}

TEST(Skip, VoidsTheAttemptAndTheNextVersionNumbers) {
  State state;
  state.apply(1, Attempt{{0}});
  ASSERT_TRUE(state.accepts(Publication{1, 1}));
  state.apply(2, Skip{100, 50});
  EXPECT_FALSE(state.accepts(Publication{1, 101}));
  EXPECT_FALSE(state.accepts(Publication{2, 1}));
  EXPECT_TRUE(state.accepts(Publication{2, 101}));
  state.apply(3, Skip{100, 5000});
  EXPECT_EQ(state.next_version(), 5000);
}

}  // namespace
}  // namespace tidecp::ledger
