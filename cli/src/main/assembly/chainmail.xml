<?xml version="1.0" encoding="UTF-8"?>
<!-- What a release holds: all that is needed to run, apart from Java. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>release</id>
  <files>
    <file>
      <source>${project.basedir}/../chainmail</source>
      <fileMode>0755</fileMode>
    </file>
    <file>
      <source>${project.build.directory}/chainmail.jar</source>
      <outputDirectory>lib</outputDirectory>
    </file>
    <file>
      <source>${project.basedir}/../lab/src/main/resources/org/chainmail/lab/bench/rehearsal.json</source>
      <outputDirectory>lib</outputDirectory>
    </file>
  </files>
  <dependencySets>
    <dependencySet>
      <includes>
        <include>org.chainmail:chainmail-lab</include>
      </includes>
      <useProjectArtifact>false</useProjectArtifact>
      <outputDirectory>lib</outputDirectory>
      <outputFileNameMapping>lab.jar</outputFileNameMapping>
    </dependencySet>
  </dependencySets>
  <fileSets>
    <fileSet>
      <directory>${project.basedir}/../cluster/src/main/resources/org/chainmail/cluster</directory>
      <outputDirectory>lib</outputDirectory>
      <includes>
        <include>*.options</include>
      </includes>
    </fileSet>
    <fileSet>
      <!-- The manual, and the lists of components. -->
      <directory>${project.build.directory}/staged</directory>
      <outputDirectory>.</outputDirectory>
    </fileSet>
    <fileSet>
      <directory>${project.basedir}/..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>LICENSE</include>
        <include>deploy/**</include>
        <include>docs/**</include>
        <include>examples/**</include>
        <include>workloads/**</include>
        <!-- The manual links to these. -->
        <include>conformance/**</include>
        <include>frames/src/main/protobuf/**</include>
        <include>known-issues/**</include>
        <include>lab/fault-schedule.tsv</include>
      </includes>
      <excludes>
        <exclude>**/*.md</exclude>
        <exclude>**/target/**</exclude>
        <exclude>**/__pycache__/**</exclude>
        <!-- It builds only in a clone. -->
        <exclude>examples/pom.xml</exclude>
      </excludes>
    </fileSet>
  </fileSets>
</assembly>
