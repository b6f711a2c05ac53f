#include "tools/kafka/broker.h"

#include <absl/cleanup/cleanup.h>
#include <librdkafka/rdkafka.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/error.h"

namespace tidecp::kafka {
namespace {

constexpr int kRequestMs = 5000;
constexpr Duration kFetchStep = 10ms;
constexpr Duration kScanPatience = 30s;
constexpr Duration kClosePatience = 2s;
constexpr size_t kFetchMessages = 4096;
constexpr size_t kFetchBytes = 4 << 20;

// These differ from librdkafka's own defaults, and users may change them.
const Settings& defaults() {
  static const Settings kDefaults = {
      {"client.id", "tidecp"},
      {"check.crcs", "true"},
      {"socket.keepalive.enable", "true"},
      {"log_level", "4"},
      {"session.timeout.ms", "10000"},
      {"heartbeat.interval.ms", "1000"},
      {"topic.metadata.refresh.interval.ms", "10000"},  // New partitions show only then.
      {"reconnect.backoff.max.ms", "2000"},
      {"fetch.wait.max.ms", "100"},
      {"queued.max.messages.kbytes", "16384"}};
  return kDefaults;
}

// Any other value of these could lose rows.
const Settings& fixed() {
  static const Settings kFixed = {{"enable.auto.commit", "false"},
                                  {"auto.commit.enable", "false"},
                                  {"enable.auto.offset.store", "false"},
                                  {"auto.offset.reset", "error"},
                                  {"enable.partition.eof", "true"}};
  return kFixed;
}

using Conf = std::unique_ptr<rd_kafka_conf_t, void (*)(rd_kafka_conf_t*)>;
using List =
    std::unique_ptr<rd_kafka_topic_partition_list_t, void (*)(rd_kafka_topic_partition_list_t*)>;
using Received = std::unique_ptr<rd_kafka_message_t, void (*)(rd_kafka_message_t*)>;
using Cause = std::array<char, 512>;

List new_list() {
  return {rd_kafka_topic_partition_list_new(0), rd_kafka_topic_partition_list_destroy};
}

void configure(const Settings& settings, const Conf& conf) {
  for (Cause cause; const auto& [name, value] : settings) {
    if (rd_kafka_conf_set(conf.get(), name.c_str(), value.c_str(), cause.data(), cause.size()) !=
        RD_KAFKA_CONF_OK) {
      throw Error(Code::kInvalid, "Kafka's settings: {}", cause.data());
    }
  }
}

// librdkafka would wait for ever, and in silence, for this program to hand it a token.
void require_token_source(const Conf& conf) {
  const auto value_of = [&](const char* name) {
    Cause value{};
    size_t size = value.size();
    rd_kafka_conf_get(conf.get(), name, value.data(), &size);
    return std::string(value.data());
  };
  if (value_of("security.protocol").starts_with("sasl") &&
      value_of("sasl.mechanisms") == "OAUTHBEARER" &&
      value_of("sasl.oauthbearer.method") != "oidc" &&
      value_of("enable.sasl.oauthbearer.unsecure.jwt") != "true") {
    throw Error(Code::kInvalid,
                "Kafka's settings: OAUTHBEARER needs sasl.oauthbearer.method=oidc, to get a token");
  }
}

// The settings that name a group are left out, since librdkafka fetches by partition only without.
Conf new_conf(const Source& source) {
  Conf conf(rd_kafka_conf_new(), rd_kafka_conf_destroy);
  Settings own = source.settings;
  own.erase("group.id");
  for (const Settings& settings : {defaults(), own, fixed()}) configure(settings, conf);
  configure({{"bootstrap.servers", source.brokers}}, conf);
  require_token_source(conf);
  rd_kafka_conf_set_log_cb(conf.get(),
                           [](const rd_kafka_t*, int, const char* topic, const char* text) {
                             if (std::string_view(topic) != "CONFWARN")
                               spdlog::warn("Kafka: {}", text);
                           });
  return conf;
}

// Before librdkafka 2.6.1, this never returns once a partition that was read has left the topic.
void destroy(rd_kafka_t* handle) {
  std::packaged_task<void()> task([handle] { rd_kafka_destroy(handle); });
  const std::future<void> done = task.get_future();
  std::thread thread(std::move(task));
  done.wait_for(kClosePatience) == std::future_status::ready ? thread.join() : thread.detach();
}

bool is_damage(rd_kafka_resp_err_t error) {
  return error == RD_KAFKA_RESP_ERR__BAD_MSG || error == RD_KAFKA_RESP_ERR__BAD_COMPRESSION ||
         error == RD_KAFKA_RESP_ERR__NOT_IMPLEMENTED || error == RD_KAFKA_RESP_ERR_INVALID_MSG;
}

Handle new_handle(Conf conf) {
  Cause cause;
  Handle handle(rd_kafka_new(RD_KAFKA_CONSUMER, conf.get(), cause.data(), cause.size()), destroy);
  if (!handle) throw Error(Code::kInvalid, "Kafka's settings: {}", cause.data());
  std::ignore = conf.release();  // The handle owns it now.
  return handle;
}

// Answers that only other settings or other rights can change.
bool is_denial(rd_kafka_resp_err_t error) {
  constexpr std::array kDenials = {RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED,
                                   RD_KAFKA_RESP_ERR_GROUP_AUTHORIZATION_FAILED,
                                   RD_KAFKA_RESP_ERR_CLUSTER_AUTHORIZATION_FAILED,
                                   RD_KAFKA_RESP_ERR_TOPIC_EXCEPTION,
                                   RD_KAFKA_RESP_ERR_INVALID_GROUP_ID,
                                   RD_KAFKA_RESP_ERR_INVALID_SESSION_TIMEOUT,
                                   RD_KAFKA_RESP_ERR_INCONSISTENT_GROUP_PROTOCOL,
                                   RD_KAFKA_RESP_ERR_GROUP_MAX_SIZE_REACHED,
                                   RD_KAFKA_RESP_ERR_UNSUPPORTED_COMPRESSION_TYPE,
                                   RD_KAFKA_RESP_ERR_UNSUPPORTED_VERSION};
  return std::ranges::count(kDenials, error) > 0;
}

// A balancer with no broker behind it takes the connection and closes it. Only librdkafka's words
// tell that from a refusal.
bool is_failed_login(rd_kafka_resp_err_t error, std::string_view text) {
  const auto is_said = [&](std::string_view words) { return text.find(words) != text.npos; };
  const bool is_lost = is_said("unexpected eof") ||
                       is_said(rd_kafka_err2str(RD_KAFKA_RESP_ERR__TRANSPORT)) ||
                       is_said(rd_kafka_err2str(RD_KAFKA_RESP_ERR__TIMED_OUT));
  return (error == RD_KAFKA_RESP_ERR__AUTHENTICATION || error == RD_KAFKA_RESP_ERR__SSL) &&
         !is_lost;
}

Error failure(rd_kafka_resp_err_t error, const char* text = nullptr) {
  return {is_denial(error) ? Code::kInvalid : Code::kUnavailable, "Kafka: {}",
          text != nullptr ? text : rd_kafka_err2str(error)};
}

}  // namespace

std::array<int32_t, 3> usual_partitions(std::string_view key, int32_t partitions) {
  const auto by = [&](auto* partitioner) {
    return partitioner(nullptr, key.data(), key.size(), partitions, nullptr, nullptr);
  };
  return {by(rd_kafka_msg_partitioner_consistent), by(rd_kafka_msg_partitioner_murmur2),
          by(rd_kafka_msg_partitioner_fnv1a)};
}

// One broker may fail a login while it starts, so that counts only if the group is out of reach.
void Group::News::note_error(int error, const char* text) {
  const auto code = static_cast<rd_kafka_resp_err_t>(error);
  if (is_denial(code) || (is_failed_login(code, text) && !has_share)) refusal = text;
  // That all brokers are down says less than why the last one is.
  if (!has_share && (code != RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN || obstacle.empty())) {
    obstacle = text;
  }
}

// A member reads on through a rebalance, and mostly keeps its partitions. The cursors make it
// harmless that two read one for a moment.
Handle Group::new_member(const Source& source, const std::string& name, News& news) {
  Conf conf = new_conf(source);
  configure({{"group.id", name}, {"partition.assignment.strategy", "range"}}, conf);
  rd_kafka_conf_set_opaque(conf.get(), &news);
  rd_kafka_conf_set_error_cb(conf.get(), [](rd_kafka_t*, int error, const char* text, void* it) {
    static_cast<News*>(it)->note_error(error, text);
    spdlog::warn("Kafka: {}", text);
  });
  rd_kafka_conf_set_rebalance_cb(conf.get(), [](rd_kafka_t* handle, rd_kafka_resp_err_t event,
                                                rd_kafka_topic_partition_list_t* list, void* it) {
    News& news = *static_cast<News*>(it);
    news.has_share = event == RD_KAFKA_RESP_ERR__ASSIGN_PARTITIONS;
    if (news.has_share) {
      news.obstacle.clear();
      news.partitions.clear();
      for (const auto& own : std::span(list->elems, list->cnt)) {
        news.partitions.insert(own.partition);
      }
    }
    rd_kafka_assign(handle, news.has_share ? new_list().get() : nullptr);
  });
  return new_handle(std::move(conf));
}

Group::Group(const Source& source, const std::string& name)
    : topic_(source.topic), name_(name), handle_(new_member(source, name, news_)) {
  for (const auto& [setting, value] : fixed()) {
    if (source.settings.contains(setting)) {
      spdlog::warn("{} has no effect, since the cluster keeps the offsets", setting);
    }
  }
  rd_kafka_poll_set_consumer(handle_.get());
  set_member(true);
}

void Group::set_member(bool is_member) {
  if (std::exchange(is_member_, is_member) == is_member) return;
  const List topics = new_list();
  rd_kafka_topic_partition_list_add(topics.get(), topic_.c_str(), RD_KAFKA_PARTITION_UA);
  if (const auto error = is_member ? rd_kafka_subscribe(handle_.get(), topics.get())
                                   : rd_kafka_unsubscribe(handle_.get())) {
    throw Error(Code::kInvalid, "cannot follow {}: {}", topic_, rd_kafka_err2str(error));
  }
}

Group::~Group() { rd_kafka_consumer_close(handle_.get()); }

const std::set<int32_t>& Group::poll(Duration timeout) {
  const Received news(rd_kafka_consumer_poll(handle_.get(), static_cast<int>(timeout / 1ms)),
                      rd_kafka_message_destroy);
  if (Cause cause; rd_kafka_fatal_error(handle_.get(), cause.data(), cause.size())) {
    throw Error(Code::kInvalid, "Kafka: {}", cause.data());
  }
  if (news && news->err) {
    news_.note_error(news->err, rd_kafka_message_errstr(news.get()));
    spdlog::warn("Kafka: {}", rd_kafka_message_errstr(news.get()));
  }
  if (!news_.refusal.empty()) {
    throw Error(Code::kInvalid, "cannot read topic {} in the group {}: {}", topic_, name_,
                news_.refusal);
  }
  return news_.partitions;
}

void Group::commit(const std::map<int32_t, int64_t>& offsets) {
  const List list = new_list();
  for (const auto& [partition, offset] : offsets) {
    rd_kafka_topic_partition_list_add(list.get(), topic_.c_str(), partition)->offset = offset;
  }
  if (!offsets.empty()) rd_kafka_commit(handle_.get(), list.get(), /*async=*/1);
}

Client::Client(Source source)
    : source_(std::move(source)),
      handle_(new_handle(new_conf(source_))),
      topic_(rd_kafka_topic_new(handle_.get(), source_.topic.c_str(), nullptr),
             rd_kafka_topic_destroy) {
  if (!topic_) throw Error(Code::kInvalid, "Kafka: {}", rd_kafka_err2str(rd_kafka_last_error()));
}

int32_t Client::partitions() const {
  const rd_kafka_metadata_t* found = nullptr;
  auto error = rd_kafka_metadata(handle_.get(), /*all_topics=*/0, topic_.get(), &found, kRequestMs);
  if (!error) {
    const absl::Cleanup release = [&] { rd_kafka_metadata_destroy(found); };
    error = found->topic_cnt == 1 ? found->topics->err : RD_KAFKA_RESP_ERR__UNKNOWN_TOPIC;
    if (!error) return found->topics->partition_cnt;
  }
  throw failure(error);
}

Client Client::with_aborted() const {
  Source source = source_;
  source.settings["isolation.level"] = "read_uncommitted";
  return Client(std::move(source));
}

Fetcher::Range Fetcher::range() const {
  Range range;
  if (const auto error = rd_kafka_query_watermark_offsets(
          client_.handle_.get(), rd_kafka_topic_name(client_.topic_.get()), partition_,
          &range.begin, &range.end, kRequestMs)) {
    throw failure(error);
  }
  return range;
}

void Fetcher::stop() {
  if (is_lost()) return;
  rd_kafka_consume_stop(client_.topic_.get(), partition_);
  incoming_.reset();
  held_.reset();
}

void Fetcher::seek(int64_t offset) {
  stop();
  const auto new_queue = [&] {
    return Queue(rd_kafka_queue_new(client_.handle_.get()), rd_kafka_queue_destroy);
  };
  Queue queue = new_queue();
  if (rd_kafka_consume_start_queue(client_.topic_.get(), partition_, offset, queue.get()) != 0) {
    throw failure(rd_kafka_last_error());
  }
  incoming_ = std::move(queue);
  held_ = new_queue();
  markers_ = -1;  // The start puts a note of its own in the queue, which is dropped too.
  has_taken_ = false;
  sought_ = offset;
}

// Waits a moment for `held_` to have something.
bool Fetcher::refill() {
  if (rd_kafka_queue_length(held_.get()) > 0) return true;
  for (Duration waited = 0s; rd_kafka_queue_length(incoming_.get()) == 0; waited += kFetchStep) {
    // Once a partition's queue has been full, librdkafka 2.0 sleeps for up to a second, although
    // the queue is soon empty. Any request to the partition's broker wakes it.
    if (std::exchange(has_taken_, false)) range();
    if (waited >= kWait) return false;
    std::this_thread::sleep_for(kFetchStep);
  }
  rd_kafka_queue_forward(incoming_.get(), held_.get());
  rd_kafka_queue_forward(incoming_.get(), nullptr);
  return true;
}

// librdkafka itself reports the end only after a fetch that brings nothing.
bool Fetcher::has_caught_up() const {
  Range known;
  rd_kafka_get_watermark_offsets(client_.handle_.get(), client_.source_.topic.c_str(), partition_,
                                 &known.begin, &known.end);
  return has_taken_ && known.end == next_;
}

void Fetcher::fetch(absl::FunctionRef<bool(const Item&)> take) {
  using enum Item::Kind;
  rd_kafka_poll(client_.handle_.get(), 0);  // Reports of failed connections would pile up.
  if (!refill()) return;
  absl::Cleanup get_lost = [&] { stop(); };
  const auto length = [&] { return static_cast<int64_t>(rd_kafka_queue_length(held_.get())); };
  int64_t left = length();
  for (size_t count = 0, bytes = 0; left > 0 && count < kFetchMessages && bytes < kFetchBytes;
       ++count) {
    const Received it(rd_kafka_consume_queue(held_.get(), 0), rd_kafka_message_destroy);
    const int64_t before = std::exchange(left, length());
    markers_ += std::max<int64_t>(before - left - (it ? 1 : 0), 0);
    if (!it) break;
    const std::optional<int64_t> sought = std::exchange(sought_, {});
    Item item{.message = {.offset = it->offset},
              .markers = std::max<int64_t>(std::exchange(markers_, 0), 0)};
    if (!it->err) {
      item.message.time = rd_kafka_message_timestamp(it.get(), nullptr);
      item.message.payload = {static_cast<const char*>(it->payload), it->len};
      item.message.key = {static_cast<const char*>(it->key), it->key_len};
      item.broker = rd_kafka_message_broker_id(it.get());
      next_ = it->offset + 1;
      bytes += it->len;
    } else if (it->err == RD_KAFKA_RESP_ERR__PARTITION_EOF) {
      item.kind = kEnd;
    } else if (is_damage(it->err)) {
      item.kind = kDamage;
      item.message.payload = rd_kafka_message_errstr(it.get());
    } else if (it->err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET) {
      if (!sought) return;
      // It may answer a fetch from before the seek.
      seek(*sought);
      sought_.reset();
      break;
    } else {
      throw failure(it->err, rd_kafka_message_errstr(it.get()));
    }
    has_taken_ = item.kind == kMessage;
    // Behind damage, librdkafka may pass over sound messages too.
    if (!take(item) || item.kind == kDamage) return;
  }
  if (left == 0 && markers_ == 0 && has_caught_up()) {
    has_taken_ = false;
    if (!take({.kind = kEnd, .message = {.offset = next_}})) return;
  }
  std::move(get_lost).Cancel();
}

void Fetcher::scan(int64_t offset, absl::FunctionRef<bool(const Item&)> take) {
  const auto now = std::chrono::steady_clock::now;
  seek(offset);
  const absl::Cleanup get_lost = [&] { stop(); };
  Time last_item = now();
  for (bool goes_on = true; goes_on;) {
    if (is_lost() || now() > last_item + kScanPatience) {
      throw Error(Code::kUnavailable, "Kafka does not give the messages from offset {}", offset);
    }
    fetch([&](const Item& item) {
      last_item = now();
      return goes_on = take(item) && item.kind == Item::Kind::kMessage;
    });
  }
}

}  // namespace tidecp::kafka
