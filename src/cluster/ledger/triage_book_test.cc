#include <gmock/gmock.h>

#include "cluster/ledger/lone_ledger.h"
#include "flows/address.h"

namespace tidecp::ledger {
namespace {

using findings::Finding, findings::Packed, findings::Status;
using flows::ipv4;

Packed finding(findings::Kind kind, uint32_t source, std::vector<Key> hosts, uint64_t id = 0) {
  Finding it{.id = id, .kind = kind, .src = {ipv4(source)}, .dst = std::move(hosts)};
  it.port = it.hours = {{0, 443}};
  it.detail = {.hosts = findings::KeySet::of(it.dst), .ports = findings::KeySet::of(it.port)};
  return Packed::of(it);
}

Packed scan(uint32_t source, uint64_t id = 0) {
  return finding(findings::Kind::kPortScan, source, {ipv4(9)}, id);
}

Packed poller(const char* site) {
  static const flows::Sites sites = flows::Sites().with({"north"}).with({"south"});
  return finding(findings::Kind::kBeacon, 0xc6336407,
                 {sites.key_of(ipv4(0x0a010001), site), sites.key_of(ipv4(0x0a010002), site)});
}

class TriageBookTest : public testing::Test, public LoneLedger {
 protected:
  void survey(findings::Update update) {
    apply(PackedSurvey{state.work.attempt, std::move(update)});
  }
  findings::Subject key_of(uint64_t id) const {
    return case_key(state.findings.book->history().find(id)->finding);
  }
  void confirm(uint64_t id, const std::string& note) {
    apply(Judge{key_of(id), {.status = Status::kConfirmed, .note = {"a", ++clock_, note}}});
  }
  std::string notes_of(uint64_t id) const {
    const findings::Case& it = state.triage.cases->of(key_of(id));
    EXPECT_EQ(it.status == Status::kConfirmed, !it.notes.empty());
    std::string all;
    for (const findings::Note& note : it.notes) all += note.text;
    return all;
  }

  uint64_t clock_ = 1000;
};

TEST_F(TriageBookTest, TheUpgradeGivesBackTheCasesOfSwappedIdsAndOfDuplicates) {
  state.roster.members.at(0).protocol = kLevel8;
  survey({.put = {{scan(1)}, {scan(2)}, {poller("north")}, {poller("south")}, {poller("north")}}});
  confirm(1, "a");
  confirm(2, "b");
  confirm(5, "n");
  survey({.put = {{scan(2, 1)}, {scan(1, 2)}}});
  confirm(2, "c");
  ASSERT_EQ(notes_of(1), "");
  apply(Boot{0, 2});
  EXPECT_EQ(notes_of(1), "b");
  EXPECT_EQ(notes_of(2), "ac");
  EXPECT_EQ(notes_of(3), "n");
  EXPECT_EQ(notes_of(4), "");
}

TEST_F(TriageBookTest, APollerThatReturnsAtTwoSitesHasItsCaseAtEach) {
  const findings::Update both{.put = {{poller("north")}, {poller("south")}}};
  survey(both);
  confirm(1, "n");
  confirm(2, "s");
  survey({.ended = {{1}, {2}}});
  survey(both);
  EXPECT_EQ(notes_of(5), "n");
  EXPECT_EQ(notes_of(6), "s");
}

}  // namespace
}  // namespace tidecp::ledger
