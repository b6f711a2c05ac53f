#include "findings/book/event_list.h"

#include <gtest/gtest.h>

namespace tidecp::findings {
namespace {

Event event_of(uint64_t number) {
  return {.number = number,
          .type = Event::Type::kGrew,
          .version = number / 7,
          .finding = {.id = number / 3, .summary = Blob(std::to_string(number) + Bytes(200, 's'))},
          .growth = Blob(Bytes(number % 100, 'g'))};
}

TEST(EventList, KeepsOldEventsWholeInBlocks) {
  constexpr uint64_t kEvents = 30'000;
  EventList list;
  for (uint64_t i = 1; i <= kEvents; ++i) list.push_back(event_of(2 * i));
  EXPECT_LT(list.newest().size(), kEvents / 5);
  const EventList copy = list;
  for (uint64_t dropped = 0; dropped < kEvents; dropped += 500) {
    const uint64_t first = 2 * dropped + 2;
    ASSERT_EQ(list.size(), kEvents - dropped);
    ASSERT_EQ(list.all().size(), list.size());
    EXPECT_FALSE(list.find(first - 2));
    EXPECT_FALSE(list.find(first + 1));
    EXPECT_EQ(wire::encode(list.find(first)), wire::encode(std::optional(event_of(first))));
    list.drop_first(500);
  }
  EXPECT_TRUE(list.all().empty());

  const std::vector<Event> all = copy.all();
  ASSERT_EQ(all.size(), kEvents);
  for (uint64_t i = 1; i <= kEvents; ++i)
    ASSERT_EQ(wire::encode(all[i - 1]), wire::encode(event_of(2 * i)));
}

TEST(StoredFinding, MayReferToABlobThatIsNotShared) {
  const Packed finding = event_of(9).finding;
  wire::Writer writer;
  WrittenBlobs written;
  write_finding(writer, finding, &written);
  write_finding(writer, finding, &written);
  const Bytes stored = writer.take();
  EXPECT_LT(stored.size(), 2 * finding.summary.size());
  wire::Reader reader(stored);
  ReadBlobs blobs{.shares_more = false};
  EXPECT_EQ(read_finding(reader, &blobs), finding);
  EXPECT_EQ(read_finding(reader, &blobs), finding);
}

}  // namespace
}  // namespace tidecp::findings
