package org.chainmail.lab.workload;

import org.chainmail.cluster.Toolbox;

/** A workload, or a setting of its run, that cannot be used. The message names the field. */
public final class WorkloadException extends Toolbox.Failure {
  private static final long serialVersionUID = 1;

  public WorkloadException(String message) {
    super(message, null);
  }
}
