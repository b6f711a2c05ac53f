#include "tools/kafka/stream.h"

#include <gtest/gtest.h>

#include <random>

#include "flows/unsure.h"
#include "tools/ingest/send/dry_run.h"
#include "tools/kafka/upload.h"

namespace tidecp::kafka {
namespace {

// Few hosts and ports, so that most rows are replies or further records of others, and many wait.
std::vector<std::string> random_messages(std::mt19937& random) {
  constexpr int kPorts[] = {53, 123, 443, 5000, 5001, 40000, 40001};
  constexpr int kFlags[] = {2, 16, 18, 19, 20, 24};
  std::vector<std::string> messages(400);
  for (size_t at = 0; at < messages.size(); ++at) {
    for (size_t rows = random() % 8; rows > 0; --rows) {
      if (random() % 20 == 0) messages[at] += "{\"broken\n";
      messages[at] += fmt::format(
          R"({{"time_flow_start_ns":{}000000000,"src_addr":"10.0.0.{}","dst_addr":"10.0.0.{}",)"
          R"("src_port":{},"dst_port":{},"proto":{},"tcp_flags":{}}})"
          "\n",
          1767225600 + at, 1 + random() % 4, 1 + random() % 4, kPorts[random() % 7],
          kPorts[random() % 7], random() % 2 == 0 ? 6 : 17, kFlags[random() % 6]);
    }
  }
  return messages;
}

// Reads on from `stored`, and takes the pieces at random moments.
std::vector<Piece> pieces_of(const std::vector<std::string>& messages, const Policy& policy,
                             std::optional<Cursor> stored, std::mt19937& random) {
  const parsers::Options options;
  Stream stream(options, policy, stored, [](int64_t, std::string_view) {});
  std::vector<Piece> pieces;
  for (int64_t at = stored ? stored->context : 0; at < messages.size(); ++at) {
    const Message message{at, at * 1000, messages[at]};
    stream.read(message, Mark::of(message));
    const bool is_last = at + 1 == messages.size();
    if (is_last) stream.stop_waiting();
    if (is_last || random() % 5 == 0)
      std::ranges::move(stream.take_pieces(), std::back_inserter(pieces));
  }
  return pieces;
}

tensor::Entries flows_of_log(const std::vector<std::string>& messages) {
  const parsers::Options options;
  parsers::Reader reader(options, {.complain = [](uint64_t, std::string_view) {}});
  parsers::Output out;
  for (const std::string& message : messages) reader.read(message, out);
  reader.finish(out);
  tensor::Entries entries;
  for (const parsers::Flow& flow : out.flows) {
    entries.append(std::span(flow.cell).first(flows::kFlowModes), flow.count);
  }
  return entries;
}

// Any of these rows may bear on any later one. routes_test.cc has contexts that lack some rows.
TEST(Stream, GivesTheFlowsOfALogWhereverItIsInterrupted) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    const Policy policy{.stretch_rows = 1 + random() % 700,
                        .stretch_time = 1s * (1 + random() % 400),
                        .piece_entries = 1 + random() % 20};
    const std::vector<std::string> messages = random_messages(random);
    tensor::Entries whole;
    for (const Piece& piece : pieces_of(messages, policy, {}, random)) {
      if (!piece.entries.empty()) whole.append(piece.entries);
    }
    ASSERT_GT(whole.size(), 200);
    ASSERT_TRUE(whole == flows_of_log(messages)) << seed;

    tensor::Entries parts;
    for (std::optional<Cursor> stored; !stored || stored->next() < messages.size();) {
      std::vector<Piece> pieces =
          pieces_of(messages, {.piece_entries = policy.piece_entries}, stored, random);
      // A carrier stores no place twice.
      std::erase_if(pieces, [&](const Piece& it) {
        return stored && it.entries.empty() && it.cursor.last == stored->last &&
               it.cursor.rows == stored->rows;
      });
      ASSERT_FALSE(pieces.empty()) << seed;
      for (const Piece& piece :
           std::span(pieces).first(std::min(pieces.size(), 1 + random() % 30))) {
        if (!piece.entries.empty()) parts.append(piece.entries);
        stored = Cursor::decode(piece.cursor.encode());
      }
    }
    ASSERT_TRUE(parts == whole) << seed;
  }
}

// A flow cannot wait for ever, and cannot be taken back.
TEST(Stream, ARequestThatComesAfterTheWaitIsUnsure) {
  const parsers::Options options;
  const Policy policy;
  Stream stream(options, policy, {}, [](int64_t, std::string_view) {});
  int64_t offset = 0;
  for (const std::string_view row :
       {R"({"ts":1767225601,"sa":"::2","da":"::1","sp":50051,"dp":40000})",
        R"({"ts":1767225600,"sa":"::1","da":"::2","sp":40000,"dp":50051})"}) {
    const Message message{offset++, 0, row};
    stream.read(message, Mark::of(message));
    stream.stop_waiting();
  }
  EXPECT_EQ(stream.take_pieces().at(0).entries.keys.at(flows::kPort),
            (std::vector{Key{0, 40000}, flows::unsure_port({0, 50051})}));
}

TEST(Stream, LastingFlowsDoNotCountAgainOnceTheirMessagesAreGone) {
  const parsers::Options options;
  const Policy policy;
  std::optional<Cursor> cursor;
  for (const int64_t offset : {0, 1}) {
    std::string rows = offset > 0 ? ""
                                  : R"({"ts":1767225000,"sa":"::3","da":"::2","sp":40000,"dp":53})"
                                    "\n";
    for (int port = 40000; port < 40100; ++port) {
      rows += fmt::format(R"({{"ts":{},"td":299,"sa":"::1","da":"::2","sp":{},"dp":443,"pr":17}})"
                          "\n",
                          1767225600 + 300 * offset, port);
    }
    Stream stream(options, policy, cursor, [](int64_t, std::string_view) {});
    const Message message{offset, 0, rows};
    stream.read(message, Mark::of(message));
    stream.stop_waiting();
    const Piece piece = stream.take_pieces().at(0);
    EXPECT_EQ(piece.entries.size(), offset == 0 ? 101 : 100);
    EXPECT_EQ(ingest::count_unsure({}, piece.entries), offset == 0 ? 0 : 100);
    cursor = piece.cursor;
  }
}

TEST(Stream, ReadsAtMostTwoStretchesAgain) {
  std::mt19937 random(1);
  const std::vector<std::string> messages = random_messages(random);
  for (const Piece& piece : pieces_of(messages, {.stretch_time = 30s}, {}, random)) {
    const int64_t offset = piece.cursor.last.offset;
    EXPECT_EQ(piece.cursor.context, std::max<int64_t>(offset / 30 - 1, 0) * 30) << offset;
  }
}

// It is busy at every third call, has room only for small batches, and loses some of its answers.
class Strained : public ingest::DryRun {
 public:
  using DryRun::DryRun;

  ingest::Outside put(const ingest::Slot& slot, const std::string& cursor,
                      std::optional<uint64_t> time, const tensor::Entries& entries,
                      bool can_split) override {
    if (cursor == last_) return {};
    if (++calls_ % 3 == 0) throw Error(Code::kBusy, "busy");
    if (entries.size() > 7 && can_split) throw Error(Code::kTooLarge, "too large");
    DryRun::put(slot, cursor, time, entries, can_split);
    last_ = cursor;
    if (calls_ % 4 == 0) throw Error(Code::kUnavailable, "no answer");
    return {};
  }

 private:
  size_t calls_ = 0;
  std::string last_;
};

TEST(Upload, SendsEachPieceOnceThroughBackpressure) {
  tensor::Entries sent;
  tensor::Entries stored;
  Strained destination([&](const tensor::Entries& entries) { stored.append(entries); });
  const parsers::Options options;
  const Policy policy{.batch_entries = 50, .batch_interval = 0s};
  ingest::Report report(stderr, false);
  const kafka::Run run{options, destination, report, policy};
  Upload upload(run, "topic:0");
  for (int offset = 0; offset < 200; ++offset) {
    Piece piece{.cursor = {.last = {.offset = offset}}};
    piece.entries.append({Key(), Key(), Key(), Key()}, 1 + offset);
    sent.append(piece.entries);
    upload.add(piece);
  }
  EXPECT_TRUE(upload.is_full());
  while (!upload.is_empty()) {
    try {
      upload.advance(1ms);
    } catch (const Error& error) {
      ASSERT_TRUE(error.code() == Code::kBusy || error.code() == Code::kUnavailable)
          << error.what();
    }
  }
  EXPECT_TRUE(stored == sent);
  EXPECT_EQ(report.finish().sent, 200);
}

TEST(Stream, ARequestThatComesAfterARestartIsUnsure) {
  const parsers::Options options;
  const Policy policy;
  const std::array rows{R"({"ts":1767225601,"sa":"::2","da":"::1","sp":50051,"dp":40000})",
                        R"({"ts":1767225600,"sa":"::1","da":"::2","sp":40000,"dp":50051})"};
  std::optional<Cursor> stored;
  tensor::Entries all;
  for (const int64_t end : {1, 2}) {
    Stream stream(options, policy, stored, [](int64_t, std::string_view) {});
    for (int64_t offset = 0; offset < end; ++offset) {
      const Message message{offset, 0, rows[offset]};
      stream.read(message, Mark::of(message));
    }
    stream.stop_waiting();
    const Piece piece = stream.take_pieces().at(0);
    if (!piece.entries.empty()) all.append(piece.entries);
    stored = Cursor::decode(piece.cursor.encode());
  }
  EXPECT_EQ(all.keys[flows::kPort], (std::vector{Key{0, 40000}, flows::unsure_port({0, 50051})}));
}

TEST(Stream, ALiveReplyWaitsForItsRequestThroughAPause) {
  const parsers::Options options;
  const Policy policy;
  Stream stream(options, policy, {}, [](int64_t, std::string_view) {});
  int64_t offset = 0;
  Time now;
  for (const bool is_reply : {true, false}) {
    for (int port = 10000; port < 10400; ++port) {
      const std::string text = fmt::format(
          R"({{"time_flow_start_ns":17672256000{:d}0000000,"src_addr":"::{}","dst_addr":"::{}",)"
          R"("src_port":{},"dst_port":{},"proto":6,"tcp_flags":27}})",
          is_reply, 1 + is_reply, 2 - is_reply, is_reply ? 8443 : port, is_reply ? port : 8443);
      const Message message{offset++, 0, text};
      stream.read(message, Mark::of(message));
    }
    for (int pause = 0; pause < 3; ++pause) stream.pause(now += 500ms);
  }
  tensor::Entries all;
  for (const Piece& piece : stream.take_pieces()) all.append(piece.entries);
  EXPECT_EQ(all.keys[flows::kPort], std::vector(400, Key{0, 8443}));
}

}  // namespace
}  // namespace tidecp::kafka
