package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Alarm;
import dev.wayline.core.proto.BackupManifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore's generation is above every one of which the stores have a record. */
final class RestoreGenerationTest {
  private static final ByteString ALARM =
      Envelope.encodeObject(Envelope.Kind.ALARM, Alarm.newBuilder().setMinGeneration(700).build());

  private final ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
  private final StoppedBucket stopped = StoppedBucket.stopServers(scripted);

  @Test
  void eachRestoreOfOneBackupHasAHigherGeneration() {
    stopped.backUp();
    int first = restoreAgain(0);
    stopped.backup.resetReadCounts();

    assertThat(first).isPositive();
    assertThat(restoreAgain(0)).isGreaterThan(first);
    assertThat(restoreAgain(100)).isGreaterThanOrEqualTo(100);
    assertThat(restoreAgain(0)).isGreaterThan(100);
  }

  @Test
  void readOnlyBackupNeedsAMinimumGeneration() {
    stopped.backUp();
    stopped.backup.writeFilter = _ -> false;

    assertThatThrownBy(() -> stopped.restore(0)).hasMessageContaining("--min-generation");
    assertThat(stopped.restored.objects).isEmpty();
    assertThat(restoreAgain(300)).isEqualTo(300);
  }

  @Test
  void backupWithADamagedCounterNeedsAMinimumGeneration() {
    stopped.backUp();
    restoreAgain(0);
    stopped.backup.objects.put("next-generation", ByteString.copyFromUtf8("damaged"));
    stopped.backup.staleObjects.putAll(stopped.backup.objects);

    assertThat(restoreAgain(300)).isEqualTo(300);
    assertThatThrownBy(() -> restoreAgain(0)).hasMessageContaining("--min-generation");
  }

  @Test
  void staleReadsOfTheManifestDoNotHideACompleteBackup() {
    stopped.backUp();
    BackupManifest unfinished = BackupManifest.newBuilder().setFormat(stopped.getFormat()).build();
    ByteString body = Envelope.encodeObject(Envelope.Kind.BACKUP, unfinished);
    stopped.backup.staleFormats.addAll(List.of(ByteString.EMPTY, ByteString.EMPTY, body, body));

    assertThat(stopped.restore(0).getGeneration()).isPositive();
  }

  @Test
  void bucketWithAnAlarmIsBackedUpOnlyAfterARecovery() {
    stopped.bucket.objects.put(ObjectNames.ALARM, ALARM);

    assertThatThrownBy(stopped::backUp).hasMessageContaining("wayline recover");
    StoppedBucket recovered = new OperatorScript(scripted).recoverBucket(stopped);
    recovered.backup.objects.putAll(stopped.backup.objects);
    recovered.backUp();

    assertThat(recovered.restore(0).getGeneration()).isGreaterThan(700);
  }

  @Test
  void bucketWithADamagedAlarmIsNotBackedUp() {
    stopped.bucket.objects.put(ObjectNames.ALARM, ByteString.copyFromUtf8("damaged"));
    stopped.bucket.staleObjects.putAll(stopped.bucket.objects);

    assertThatThrownBy(stopped::backUp).hasMessageContaining("wayline recover");
  }

  @Test
  void alarmInTheDestinationRaisesTheGeneration() {
    stopped.backUp();
    stopped.restored.objects.put(ObjectNames.ALARM, ALARM);

    assertThat(stopped.restore(0).getGeneration()).isGreaterThanOrEqualTo(700);
  }

  @Test
  void restoreOfAnotherBackupOfTheBucketIssuesHigherTokens() {
    stopped.backUp();
    long first = acquireAfterRestore(stopped);

    long second = acquireAfterRestore(createOtherBackup());

    assertThat(second).isGreaterThan(first);
  }

  @Test
  void restoreOfAnotherBackupIssuesHigherTokensThanASecondRestoreOfTheFirst() {
    stopped.backUp();
    restoreAgain(0);
    stopped.restored.objects.clear();
    long first = acquireAfterRestore(stopped);

    long second = acquireAfterRestore(createOtherBackup());

    KnownIssue.expectFailure(() -> assertThat(second).isGreaterThan(first));
  }

  @Test
  void restoreOfAnotherBackupIssuesHigherTokensThanARecoveryOfTheFirstRestore() {
    stopped.backUp();
    acquireAfterRestore(stopped);
    RecoveryRun recovery = new RecoveryRun(scripted.simulation);
    recovery.recoverBucket(RollbackRun.HEALTHY);
    recovery.restartServers();
    var acquire = AcquireRequest.newBuilder().setKey("key").setWaitMs(60_000);
    long first = UnrecordedCalls.sendUnrecorded(scripted, acquire).getAcquire().getToken();
    scripted.cluster.killAllServers();
    scripted.scheduler.runForMillis(5_000);

    long second = acquireAfterRestore(createOtherBackup());

    KnownIssue.expectFailure(() -> assertThat(second).isGreaterThan(first));
  }

  @Test
  void restoreOfAnotherBackupOnALaterDayHasAHigherGeneration() {
    stopped.backUp();
    restoreAgain(0);
    int first = restoreAgain(0);
    StoppedBucket other = createOtherBackup();
    other.wallTime = stopped.wallTime.plus(Duration.ofDays(2));

    assertThat(other.restore(0).getGeneration()).isGreaterThan(first);
  }

  @Test
  void recoveryOfAnOlderCopyOnALaterDayHasAHigherGeneration() {
    ScriptedCluster present = new ScriptedCluster(Layout.OBJECTS, Cluster::usePresentTime);
    OperatorScript operator = new OperatorScript(present);
    StoppedBucket copy = operator.stopServers();
    copy.wallTime = copy.wallTime.minus(Duration.ofDays(1));
    int first = operator.moveBucket(copy, 0).getFormat().getGeneration();

    assertThat(operator.recoverBucket(copy).getFormat().getGeneration()).isGreaterThan(first);
  }

  /** 20,000 messages are enqueued in the 10 s between the two restores. */
  @Test
  void restoreOfAnotherBackupRepeatsNoMessageIdOfABusyPartition() {
    stopped.backUp();
    StoppedBucket other = createOtherBackup();
    other.wallTime = stopped.wallTime.plusSeconds(10);

    List<String> firstIds = enqueueAfterRestore(stopped, 20);
    List<String> secondIds = enqueueAfterRestore(other, 1);

    KnownIssue.expectFailure(() -> assertThat(secondIds).doesNotContainAnyElementsOf(firstIds));
  }

  private List<String> enqueueAfterRestore(StoppedBucket source, int batchCount) {
    source.startServers(scripted, source.restore(0));
    var enqueue = EnqueueRequest.newBuilder().setQueue(ScriptedCluster.QUEUE).setPartition(0);
    enqueue.addAllMessages(Collections.nCopies(1_000, NewMessage.getDefaultInstance()));
    List<String> messageIds = new ArrayList<>();
    for (int index = 0; index < batchCount; index++) {
      messageIds.addAll(
          UnrecordedCalls.sendUnrecorded(scripted, enqueue).getEnqueue().getMessageIdsList());
    }
    assertThat(messageIds).hasSize(1_000 * batchCount);
    scripted.cluster.killAllServers();
    scripted.scheduler.runForMillis(5_000);
    return messageIds;
  }

  @Test
  void restoresOfTwoBackupsOfFeatureLevel2IssueDifferentTokens() {

    stopped.bucket.objects.clear();
    stopped.bucket.objects.putAll(new OldBucket("dequeue-record", Layout.OBJECTS).bucket.objects);
    assertThat(stopped.getFormat().getFeatureLevel()).isEqualTo(2);
    stopped.backUp();
    long first = acquireAfterRestore(stopped);

    long second = acquireAfterRestore(createOtherBackup());

    assertThat(second).isGreaterThan(first);
  }

  /** Returns a second backup of the bucket, whose restore runs a minute later. */
  private StoppedBucket createOtherBackup() {
    StoppedBucket other = new StoppedBucket();
    other.bucket.objects.putAll(stopped.bucket.objects);
    other.wallTime = stopped.wallTime.plusSeconds(60);
    other.backUp();
    return other;
  }

  private long acquireAfterRestore(StoppedBucket source) {
    source.startServers(scripted, source.restore(0));
    var acquire = AcquireRequest.newBuilder().setKey("key");
    long token = UnrecordedCalls.sendUnrecorded(scripted, acquire).getAcquire().getToken();
    assertThat(token).isPositive();
    scripted.cluster.killAllServers();
    scripted.scheduler.runForMillis(5_000);
    return token;
  }

  private int restoreAgain(int minGeneration) {
    stopped.restored.objects.clear();
    return stopped.restore(0, minGeneration).getGeneration();
  }
}
